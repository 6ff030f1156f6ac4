---
summary: A cycle through a cached property hangs connect and crashes calls
status: fixed
release: 0.5.0
---

# A cached property refers back to its record

- **Found by:** an independent test, which a model ran.
- **How it showed:** a dataclass cached a list of chunks that each referred to it. As a geometry, it kept `connect` logging warnings until it was stopped after 20 s. As an argument or a location, it raised `RecursionError`. 0.4.0 runs all three.
- **Cause:** cached values now count, and nothing notices a cycle. For a geometry, each level swallows the error and descends again.
- **Fix:** the cached values of a record that is already being read are skipped.
- **Test:** `test_a_cached_property_may_refer_back_to_its_record` in `tests/cache/test_unusual_programs.py`.
