---
summary: A fixed-step program of 0.4.0 raises if its channels don't fit the input
status: fixed
release: 0.5.0
---

# A fixed-step solver refuses channels that it ignored

- **Found by:** an independent test, which a model ran.
- **How it showed:** `channels=0` on a tuple of colours and a number raised at the first call. The manual of 0.4.0 says that `"fixed-step"` ignores `channels=`.
- **Cause:** it now honours them, and so checks that they fit.
- **Fix:** none in the code, since a declaration must be honoured or refused. The changelog names the upgrade step.
- **Test:** `test_fixed_step_bears_channels_that_do_not_fit` in `tests/cache/test_unusual_programs.py`.
