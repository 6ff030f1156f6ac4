---
summary: Results of 4 MB that never hit cost 2 to 3 times their time through `lookup` and `put`
status: fixed
release: 0.7.0
---

# `lookup` and `put` never stepped aside

**Found by** an independent test, which a model ran. It happened under `"unchecked"`, without `iterations` or marks, and after a batch without locations.

**Cause.** The first two went straight to the store, which has no cost rule. In the last, only one miss waited for each thread, so the other puts passed for unasked ones.

**Fix.** Inputs of 256 KB or more at a location go the way of `wrap`'s, once the caller is known to be a solver, or four results in a row have replaced others without a hit. Puts without a location pair with their thread's misses in turn. The three cases now take 1.04 to 1.07 times their time. Smaller inputs still go straight to the store, where a batch shares its round trips, and have no cost rule there.

**Cost.** Such a location keeps as many results as under `wrap`.

**Test.** `tests/cache/test_limits_of_lookups.py`.
