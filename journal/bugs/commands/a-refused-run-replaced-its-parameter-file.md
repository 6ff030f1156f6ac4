---
summary: The file of --write-config is written only once the job is accepted
status: fixed
release: 0.5.0
---
# A refused run replaced its parameter file

**Found by** an independent test of parameter files, batches and warm starts, which a model ran.

**How it showed.** A run that was refused because its volume exists had already replaced the file that described that volume.

**Cause.** The file was written before any check.

**Fix.** `config.Pending` checks the path at once, and writes at the job's first progress. A batch writes it once a scan has begun or is found finished.

**Tests.** `test_a_refused_run_leaves_the_file_that_describes_the_volume`.

**After a second independent test.** The nodes refuse a wrong tilt after the first progress, so an existing file now waits for the first save or iteration.
