---
summary: ADMM that was declared `fixed-step` ended in the error for a restart
status: fixed
release: 0.7.0
---

# ADMM was taken for a restart

**Found by** an independent test, which a model ran. It had eight short inner steps, and was within 0.0002%.

**Cause.** An outer step all but stopped one location's path, which had nearly settled. A restart stops them all.

**Fix.** A location that has kinked before counts as restarted only if at least half of that iteration's locations bend too. A first kink still counts, for chunks that each restart by themselves.

**Cost.** None measured.

**Test.** `tests/cache/test_separate_solves.py`.
