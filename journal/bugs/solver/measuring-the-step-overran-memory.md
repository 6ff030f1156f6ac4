---
summary: Measuring the step size took two volumes that `--memory` didn't count
status: fixed
release: 0.3.0
---

# Measuring the step size took two volumes that `--memory` didn't count

**Found by** the independent test of the solver, run by a model: with repeated angles a worker took
900 MiB of a node's 848.

**Cause.** Lanczos iteration made its two vectors beside the state.

**Fix.** It uses the state's own two volumes, which are about to be cleared. A narrow state has no
such volumes, and its budget no room for whole planes, so it widens first, and a job with doubtful
angles starts wide. The worker now peaks at 750 MiB.

**Cost.** Those jobs keep a wide state, which may be offloaded under a tight limit.

**Test.** `tests/recon/test_settled_step_and_tv.py`.
