---
summary: A call that overwrote its input made later hits up to 263% wrong, while audits reported no error.
status: fixed
release: 0.3.0
---

# A call that overwrote its input made later hits up to 263% wrong, while audits reported no error.

The independent test of clients, run by a model, found it with `g(x, out=x)` in a gradient descent.

The products `xᵀy` that correct a blend were taken after the function had run, so they were `yᵀy`. Audits compared the keys of the entries, which leave the correction out.

The input is now copied if `out` overlaps it. Products are stored only if the input's digest is unchanged, which also covers a function that uses its input as scratch. An audit of a corrected blend makes that blend and keys it. This costs one digest for each stored result of a symmetric operator, and one blend for each audit.

Tests: the first two in `tests/cache/test_true_results.py`.
