---
summary: With mpi4py 3.1, closing a cache that had a split operator raised `AttributeError`.
status: fixed
release: 0.3.0
---

# With mpi4py 3.1, closing a cache that had a split operator raised `AttributeError`.

The independent test of clients, run by a model, found it with Debian 12's package.

`Comm.free` is new in version 4. `Free` is in both.

Test: `tests/cache/test_old_mpi4py.py`.

**Cost.** Not timed by itself. [This release's fixes](../../decisions/code/what-each-release-cost.md) were timed together.
