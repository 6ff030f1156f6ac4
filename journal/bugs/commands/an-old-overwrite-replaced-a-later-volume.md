---
summary: --overwrite is for the volume that was there when it was given
status: fixed
release: 0.5.0
---
# An old --overwrite replaced a later volume

**Found by** an independent test of the operator's tools, which a model ran.

**How it showed.** A job with `--overwrite` was unfinished at `cluster down`. A private job then wrote that output, and the next `cluster up` silently replaced it (31% off).

**Cause.** Conflicts are sought within one cluster, and the stored permission held for any volume.

**Fix.** The command stores which run's volume it saw. If another job's is there by the end, the job fails, and keeps its save and its draft. Running the command again replaces it. This holds between any two clusters or work folders.

**Tests.** `test_its_overwrite_is_not_for_a_volume_that_came_later`.
