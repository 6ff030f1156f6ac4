---
summary: One job's spare can be another job's member, whose recovery the fault rig called needless.
status: fixed
release: 0.5.0
---

# The checker blamed a needed recovery

**Found by.** The fault campaign's seed 280, which a model ran.

**How it showed.** With three jobs on five nodes, the rig killed the first job's spare. It then reported the two other jobs' new epochs as needless rollbacks.

**Cause.** The killed node was a member of both other teams, so they had to recover. The rig chose the spare by the first job's team, but judged the epochs of every job. The product did right.

**Fix.** A job whose team holds the lost node may begin one epoch. The first job, any job without that node, and a second epoch are blamed as before. The seed and its scenario are unchanged.

**Test.** `tests/faults/test_needless_rollbacks.py`.
