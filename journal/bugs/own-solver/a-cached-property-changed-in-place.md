---
summary: An argument's cached sparse matrix or plan gave stale results once it was changed in place
status: fixed
release: 0.5.0
---
# A `cached_property` was changed in place, unseen

- **Found by:** an independent test, run by a model. After `scan.matrix *= 2`, 5 of 6 calls got an earlier matrix's result. 0.4.0 did the same.
- **Cause:** [A value that was no plain data](an-assigned-cached-property-was-not-seen.md) counted as that very object, whatever it held.
- **Fix:** SciPy's sparse matrices count by their arrays. With any other such value the call is computed, and a warning names the property. Refusing it would stop programs that ran before.
- **Cost:** Calls whose argument has cached a plan, a function or a PyTorch module never hit. Binding that argument with `functools.partial` keeps their hits. `test_a_records_cached_property_need_not_be_plain_data` now expects 0 hits, not 1.
- **Test:** `tests/cache/test_cached_properties.py`.
