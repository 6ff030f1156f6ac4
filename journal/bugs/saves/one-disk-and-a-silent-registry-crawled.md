---
summary: With one disk up and etcd down, every iteration took 10 s
status: fixed
release: 0.3.0
---

# With one disk up and etcd down, every iteration took 10 s

**Found by** the independent test of the cluster, run by a model.

**Cause.** The solver's thread read the roster in every iteration, to look for a second disk.

**Fix.** Another thread looks, one at a time, and the solver waits a quarter of a second for it at most.

**Cost.** None.

**Test.** `test_with_one_disk_the_solver_does_not_wait_for_a_silent_registry` in `tests/recon/recovery/test_outside_waits.py`.
