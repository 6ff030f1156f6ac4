---
summary: Two like solves under one job took each other's results where chunks moved, and changed a feature by 28%
status: fixed
release: 0.7.0
---

# Solves under one job mixed their results

**Found by** an independent test, which a model ran. Two frames of one scan were solved in step.

**Cause.** A chunk's new owner took any note of the last call. Keys can't show a difference of one voxel.

**Fix.** [A roll call](../../decisions/own-solver/a-solve-is-not-its-job.md) shows whether one solve has the name.

**Cost.** In a cluster, one note for each location in every 16th call. Such solves lose their remote hits.

**Test.** `tests/cache/test_handover.py`.
