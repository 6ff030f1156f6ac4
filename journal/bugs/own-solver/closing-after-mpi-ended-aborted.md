---
summary: Closing a cache with a split operator after `MPI.Finalize()` aborted the program
status: fixed
release: 0.3.0
---

# Closing a cache with a split operator after `MPI.Finalize()` aborted the program

The independent test of clients, run by a model, found it with `atexit.register(cache.close)`. The fix for mpi4py 3.1 had replaced `free()`, which does nothing once MPI has ended, by `Free()`. That is now skipped then. It costs nothing.

Test: `test_closing_after_mpi_has_ended_aborts_nothing`.
