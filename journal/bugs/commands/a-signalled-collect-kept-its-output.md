---
summary: A collect that fails as a signal comes may not give the job its own output back
status: open
release: 0.5.0
---

# A signalled collect kept its output (open)

**Found by.** One failure of `test_a_signal_undoes_a_collect_too[SIGHUP]`.

**How it showed.** The collect ended with "needs its scan", and the job still pointed at the collect's output.

**Cause.** Not established. The signal may have cut short `Run.put_back`, which that error had begun.

**Fix.** None was tried.

**Test.** That test, which usually passes, so its mark as an expected failure is not strict.
