---
summary: A second launch with the same work folder gave its ranks to the first, and both failed
status: fixed
release: 0.3.0
---

# A second launch with the same work folder gave its ranks to the first, and both failed

**Found by** the second independent test of the operator's tools, run by a model.

**Cause.** A rank answered any call in the folder. Only rank 0 takes the folder's lock, so the refused launch's rank 1 became the other's node.

**Fix.** A call begins with the name of its group, a digest of the launch and the command, and ranks answer only their own.

**Cost.** None.

**Test.** `test_a_rank_does_not_answer_the_call_of_another_launch` in `tests/cluster/test_series_of_jobs.py`.
