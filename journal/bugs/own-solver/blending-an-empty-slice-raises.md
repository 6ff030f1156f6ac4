---
summary: Blending raised `LinAlgError` when a slice of the unknown became zero.
status: fixed
release: 0.3.0
---

# Blending raised `LinAlgError` when a slice of the unknown became zero.

The independent test of clients, run by a model, lost 4 of 5 ISTA solves with air slices.

The ridge of the fit followed the new input's norm, so it vanished beside stored keys that lay on one line. It now follows the largest key in the fit, which keeps the system positive definite.

Test: `tests/cache/test_empty_slices.py`.

**Cost.** Not timed by itself. [This release's fixes](../../decisions/code/what-each-release-cost.md) were timed together.
