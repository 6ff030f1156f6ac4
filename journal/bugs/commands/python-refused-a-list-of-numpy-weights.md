---
summary: `reconstruct` refused a list of NumPy numbers, and `find_geometry(out="/")` raised `ValueError`
status: fixed
release: 0.3.0
---

# `reconstruct` refused a list of NumPy numbers, and `find_geometry(out="/")` raised `ValueError`

**Found by** the independent test of scans, run by a model, with `tv_weight=list(np.logspace(...))`.

**Cause.** Arrays and single numbers were made plain, but not the items of a list. A path without a name was never checked.

**Fix.** Both are handled where the options are read.

**Cost.** None.

**Tests.** `tests/test_replacing_outputs.py`.
