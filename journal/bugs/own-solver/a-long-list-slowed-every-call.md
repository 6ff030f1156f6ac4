---
summary: A list of 3,000 angles as a further argument made calls six times slower, even while they bypassed the cache
status: fixed
release: 0.5.0
---
# A long list slowed every call

- **Found by:** an independent test, run by a model, with a function of 5 ms.
- **Cause:** Every member was described and hashed to name the call's location, before the cost rule's clock had started.
- **Fix:** Like a large array, a list, tuple or dict of over 16 members names its location by a sample. Only a lookup compares all of it, and takes numbers of one type as an array.
  On a busy machine, that load went from 6.4 to 1.11 times its uncached time. With the list bound by `partial` it takes 1.04.
- **Cost:** Calls whose lists differ only outside the sample share a location's records, though never its results. That [cost some all their hits](a-long-dict-merged-locations.md).
- **Test:** `test_a_long_container_is_compared_whole_but_not_by_a_call_that_bypasses` in `tests/cache/test_large_arguments.py`.
