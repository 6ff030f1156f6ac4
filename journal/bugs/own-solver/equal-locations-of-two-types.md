---
summary: The locations 2 and 2.0 shared results, although a function can tell them apart
status: fixed
release: 0.5.0
---
# Equal locations of two types shared results

- **Found by:** an independent test, run by a model. `counts * location` gave the overflowed integers of location 2 at location 2.0.
- **Cause:** Locations were keys of dictionaries, where `2 == 2.0`, `1 == True` and `0.0 == -0.0`: of the remembered scopes, of a batch's scopes, and of a solve's records.
- **Fix:** All three use the location's name, from `cache/identity.py`, which tells types and bits apart. NumPy's integers and text still name the same locations as Python's, since
  callers mix `range` and `np.arange`. A wrapped function that is given such a location gets its own results for it.
- **Cost:** A location that is no integer, text or tuple of those is digested at each call.
- **Test:** `tests/cache/test_location_types.py`.
