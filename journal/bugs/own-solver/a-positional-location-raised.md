---
summary: A function with a positional-only location raised at the first call that bypassed the cache
status: fixed
release: 0.5.0
---
# A positional-only location raised in mid-solve

- **Found by:** an independent test, run by a model, with `def f(x, location, /)`.
- **Cause:** The short path for calls that bypass the cache passed the location by name.
- **Fix:** Such functions take the long path, which sorts their arguments and costs some microseconds.
- **Test:** `test_a_positional_only_location_is_passed_on_when_the_call_bypasses` in `tests/cache/test_repeated_calls.py`.
