---
summary: A rank takes over only once the beat of the one in charge is missed
status: fixed
release: 0.5.0
---

# Two ranks stopped one job

**Found by.** A failure of `test_a_signal_while_a_killed_job_resumes[electing]`, once, on a busy machine.

**How it showed.** After SIGTERM, two ranks each handed off the save and printed that the job had stopped. Nothing was lost.

**Cause.** Inferred, since that run kept no logs. A rank took over at once if its roster showed the lower nodes as down, without looking at rank 0's beat. A roster can be a second old, or hold a false verdict.

**Fix.** It waits for three missed beats at least. That delays the stop by 3 s if rank 0's node has really died. A rank 0 that is silent for 5 s is still replaced.

**Test.** `tests/cluster/test_deputies.py`.
