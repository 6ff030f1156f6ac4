---
summary: With --overwrite, a doubtful volume replaced another job's, and doubtful parts deleted sound ones
status: fixed
release: 0.7.0
---
# Doubtful volumes replaced others

**Found by** an independent test, which a model ran.

**How it showed.** Two jobs with `--overwrite` were both doubted, and the first one's volume was gone. With `--out-on-nodes --overwrite`, a doubted run deleted the earlier run's undoubted parts.

**Cause.** The choice of a doubtful name asked only whether `--overwrite` was set. A node deleted overwritten parts as soon as the later run was done, whatever its verdict.

**Fix.** A doubtful volume replaces only one of the same job that was there when `--overwrite` was given, and otherwise takes a free name. A node reads the later run's report, and keeps the parts of each volume that it doubts.

**Cost.** Both sets of parts stay on the nodes' disks, as both whole volumes would.

**Tests.** `test_a_doubtful_volume_replaces_only_its_own_jobs_that_was_there` and `test_a_doubted_volumes_parts_replace_no_sound_ones`.
