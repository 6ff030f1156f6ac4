---
summary: Under `np.seterr(all="raise")`, the search for an input's faintest part raised on an underflow
status: fixed
release: 0.5.0
---

# Measuring raised under strict NumPy settings

- **Found by:** an independent test, which a model ran. No release had it.
- **How it showed:** A `"fixed-step"` solve of a Gaussian spot in single precision raised `FloatingPointError` inside the cache, and ran without it.
- **Cause:** The norms of tiny values underflow. Two functions of `cache/keys/parts.py` kept the caller's settings.
- **Fix:** They ignore such errors, as the others there do.
- **Test:** `test_measuring_raises_nothing_where_the_caller_has_numpy_raise`.

A retest by a model found that a flat vector of whole numbers raised too, where its axes are guessed. It is now measured as floats (`test_a_flat_vector_of_whole_numbers_is_measured_like_one_of_floats`).
