---
summary: A cache process of 64 MB grew by 459 MB while a client that mirrored 48 locations was paused
status: fixed
release: 0.7.0
---

# A paused client swelled its node

**Found by** an independent test, which a model ran. Another client went on putting results there.

**Cause.** Each subscription could fall 8 MB behind, whatever their number.

**Fix.** All together may have an eighth of the node's memory, or 8 MB. Those furthest behind are ended. It now grows by 13 MB.

**Cost.** Such a client must subscribe again.

**Test.** `tests/cache/test_limits_of_lookups.py`.
