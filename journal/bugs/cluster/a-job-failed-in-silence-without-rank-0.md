---
summary: After rank 0's machine was lost, a job that failed or had not begun ended with status 0 and no word
status: fixed
release: 0.3.0
---

# After rank 0's machine was lost, a job that failed or had not begun ended with status 0 and no word

**Found by** an independent test of the operator's tools, run by a model, on real Slurm.

**Cause.** Only rank 0 read the job's record. The others left once nothing ran, just as when rank 0 dismisses them.

**Fix.** The first rank that gives up on rank 0 reads the records of the jobs that it has seen running, and fails with their message unless they are done.

**Not built.** No rank takes over a command that was lost while it screened the scan. Nothing is saved by then, and the error says to run it again.

**Cost.** None.

**Test.** `test_one_rank_says_why_there_is_no_volume_once_rank_0_is_lost`.
