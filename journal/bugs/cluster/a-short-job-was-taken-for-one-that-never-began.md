---
summary: Ranks also count a job that began and ended between two looks at the roster
status: fixed
release: 0.5.0
---

# A short job was taken for one that never began

**Found by.** A failure of `test_one_rank_says_why_there_is_no_volume_once_rank_0_is_lost`, once.

**How it showed.** Rank 0 was killed during a small job. Another rank exited with 1, and said that rank 0 was lost before the job began.

**Cause.** The ranks knew only jobs that they had seen active, and they read the roster once a second.

**Fix.** If a rank saw none, it takes the jobs whose rows have changed since the ranks met.

**Test.** `test_a_job_that_began_and_ended_between_two_looks_is_no_failure`.
