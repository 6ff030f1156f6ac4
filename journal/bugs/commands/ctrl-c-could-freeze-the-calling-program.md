---
summary: Interrupting `nearhit.reconstruct` could deadlock Python 3.11, if garbage was collected just then
status: fixed
release: 0.6.0
---

# Ctrl-C could freeze the calling program

**Found by** [a search for tests that fail by chance](../tests/jobs-that-outran-their-tests.md), run by a model. One test process stood still for good, and its timeout never fired.

**How it showed.** `py-spy dump --native` gave `_PyThread_CurrentFrames`, `gc_collect_main` and a wait for a lock, under `background_call.recall`.

**Cause.** Before it ends its background thread, `reconstruct` looks at that thread's frames. Python 3.11 holds its list of threads locked meanwhile, and makes
an object for each frame. That can start a collection, and freeing a `threading.local` takes the same lock. No signal handler can run after that.
[The watchdogs](the-command-crashed-after-its-summary.md) already turn the collector off for their looks. This look was written apart from them.

**Fix.** It goes through `waits.threads_inside`, and a test allows such looks in no other module.

**Test.** `test_recalling_a_call_survives_garbage_collection`, which hung before.
