---
summary: One function compares a volume with a request, labels and a large scan's content included
status: fixed
release: 0.5.0
---
# A batch skipped a volume that was not the request's

**Found by** an independent test of parameter files, batches and warm starts, which a model ran.

**How it showed.** A batch said `skipped` after the file's pixel size was corrected; after a large scan was rewritten with its date put back; for the second of two warm starts; and while a job with other options was about to replace the volume (31% off).

**Cause.** The batch had a test of its own, which knew only the job's id and `--pixel-size`. Separately, a start from any copy of a job's result counted as that job, long after it had been collected.

**Fix.** `same_request.is_volume_of` compares the request, both pixel sizes and the initial volume. A large scan's volume is labelled with the digest that the nodes took (`ReadFrames`), which resuming uses too; the scan is read through only if its change times differ. A running or queued job on the same output fails the scan. A result counts as its own job's start only in that job's output, and until it is collected.

**Left.** A large scan's volume from 0.4.0 has no such label, and still goes by size, date and 16 projections. `--overwrite` solves it again.

**Tests.** The last tests of `test_batch.py`, and `test_large_scans.py`, whose expected failure now passes.
