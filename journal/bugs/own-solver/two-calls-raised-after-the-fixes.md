---
summary: Two calls that worked in 0.2.0 raised in mid-solve after the fixes to `wrap`
status: fixed
release: 0.3.0
---

# Two calls that worked in 0.2.0 raised in mid-solve after the fixes to `wrap`

**Found by** the independent test of those fixes, run by a model.

**Causes.** A hit now fills an `out=` tensor through PyTorch, which refuses a tensor of inference mode outside that mode. And a dataclass now counts with all its
attributes, among them what a `cached_property` stores in the first call, such as a sparse matrix.

**Fix.** Such a tensor is filled in inference mode. A `cached_property` is left out, since it follows from the rest; a value that is assigned over one is not seen.

**Cost.** None.

**Tests.** The last two of `tests/cache/test_true_results.py`.
