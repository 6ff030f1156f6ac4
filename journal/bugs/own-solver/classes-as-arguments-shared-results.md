---
summary: Every subclass of a number counted as its dtype.
status: fixed
release: 0.5.0
---

# Classes as arguments shared results

**Found by.** An independent test of the cache's clients, which a model ran.

**How it showed.** Two `IntEnum` classes shared a result. So did `float` and `np.float64`, and two subarray dtypes of one size.

**Cause.** A class was described by `np.dtype(value).descr`, which many have in common.

**Fix.** Python's and NumPy's concrete scalar types count by name, and dtypes in full. Any other class is refused with a clear error.

**Test.** `tests/cache/test_argument_classes.py`.
