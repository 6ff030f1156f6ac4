---
summary: connect worked out a geometry's unused cached_property, and raised if that was no plain data
status: fixed
release: 0.5.0
---
# A geometry's unused `cached_property` was refused

- **Found by:** an independent test, run by a model, of [an earlier fix](an-assigned-cached-property-was-not-seen.md). No release had it.
- **Cause:** Every such property was worked out, so that processes would agree whichever they had used.
- **Fix:** An unused one is left alone. One that holds a value counts only if its function gives another. If the value can't be compared, the client shares no results, and warns. The keys' seed ignores all of them, since ranks add their keys up.
- **Cost:** `connect` works out once more each property that has been used.
- **Test:** `tests/cache/test_cached_properties.py`.
