---
summary: Six tests of silent peers failed together, now and then
status: fixed
release: 0.3.0
---

# Six tests of silent peers failed together, now and then

**Found by** a run of the whole suite during these fixes, by a model. They passed on their own.

**Cause.** The `awake` clock's thread read `time.monotonic` through the module, which tests of deadlines replace. A tick at such a moment set the clock
far below zero for the rest of that process, and a peer counts as excused until time zero. A dead clock thread was the first guess.

**Fix.** The clock binds the real functions when it is imported.

**Cost.** None.

**Test.** `test_a_program_that_fakes_the_time_does_not_set_it_back` in `tests/test_clock.py`.
