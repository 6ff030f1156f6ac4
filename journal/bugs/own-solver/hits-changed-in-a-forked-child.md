---
summary: Results that a forked process was saving changed by up to 43%
status: fixed
release: 0.7.0
---

# Hits changed in a forked child

**Found by** an independent test, which a model ran. A `multiprocessing.Process` wrote one step's results while the solve went on.

**Cause.** Hits lie in shared memory, which the parent reused once it had dropped them.

**Fix.** At a fork the parent keeps referring to all such arrays, until a pipe that the child inherits is closed (`local/forks.py`). That also covers `copy=False`. Copying each hit would add a pass to every lookup, and copying at the fork would cost a pool of workers one copy each.

**Cost.** Those results keep their share of `memory` while the child lives. A child that closes files which it did not open, or outlives a killed parent in a cluster, is not covered.

**Test.** `tests/cache/test_invisible.py`.
