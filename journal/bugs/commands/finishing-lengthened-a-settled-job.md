---
summary: Finishing a stopped job that had chosen its own end made it 12 iterations longer
status: fixed
release: 0.7.0
---

# Finishing a stopped job that had chosen its own end made it 12 iterations longer

**Found by** an independent record of a cluster, which a model ran. An `--iterations auto` job was solved and saved at 46, and `jobs finish` made it end after 58.

**Cause.** The command took the job's length to be the stored most of 120, and so added the closing iterations.

**Fix.** If the last save is of the length that the leader last posted, that is the length.

**Test.** `test_finishing_a_stopped_job_that_chose_its_own_end_adds_nothing`.
