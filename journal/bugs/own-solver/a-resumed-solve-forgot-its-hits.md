---
summary: A solve that hits had spoilt was resumed from its save, and ended 1.6% off without an error
status: fixed
release: 0.7.0
---

# A resumed solve forgot its hits

**Found by** an independent test, which a model ran. It happened after a crash, and also on following the error's advice to solve again with `tolerance=0`.

**Cause.** Hits under momentum are judged on closing, by what only that client knew.

**Fix.** Each save of `open_state` keeps the worst of the ranks' open verdicts (`turns/doubts.py`). An operator whose `iterations` don't start at 0 takes it on, whatever its tolerance. The error says to begin from the start. Giving no hits while a state is open would be simpler, but a relaunch from a sound save is far more common.
At first the nodes of a split operator did not agree on it, and hung if only one had opened the state. An independent review, which a model ran, found that.

**Cost.** One small gathering for each save. A user's own checkpoints, and the checks of `solver=`, have only the error's advice.

**Test.** `tests/jobs/test_own_state_with_hits.py`.
