---
summary: `recon` refused the least `--memory` that `plan` had printed
status: fixed
release: 0.3.0
---

# `recon` refused the least `--memory` that `plan` had printed

**Found by** the independent test of the operator's tools, run by a model: 241 MiB against 303 with the axis near an edge, and "needs 1.0 GiB, and --memory is 1.0 GiB".

**Cause.** `plan` put the axis in the middle, and sizes were rounded to the nearest tenth.

**Fix.** `plan` chooses its grid with `recon`'s own function, from `--rotation-axis`. Without that, a scan's least memory allows for an axis at the edge. Sizes are rounded up.

**Cost.** Without the axis, the printed least memory of a full turn is up to four times as high.

**Tests.** `tests/cli/test_plan.py`.
