---
summary: Dataclasses that differed only in an assigned cached_property shared results
status: fixed
release: 0.5.0
---
# An assigned `cached_property` was not seen

- **Found by:** an independent test, run by a model. A scan with `scan.angles = measured` got the nominal scan's result, 160% off.
- **Cause:** [An earlier fix](two-calls-raised-after-the-fixes.md) took such a value to follow from the fields.
- **Fix:** In an argument, it counts once it is there: by content if it is plain data, and otherwise as that very object. In a geometry it is always worked out, so that all processes agree, and must be plain data.
- **Cost:** The call after the one that fills the property misses. Arguments with a sparse matrix or a plan in one share no results between objects or processes.
- **Later:** Both halves of that fix [had faults, and were replaced](a-cached-property-changed-in-place.md).
- **Test:** `test_a_value_that_is_assigned_over_a_cached_property_counts` in `tests/cache/test_true_results.py`.
