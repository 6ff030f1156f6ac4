---
summary: Hits of `linear` lay outside the tolerance by up to 1.3 times where chunks moved
status: fixed
release: 0.7.0
---

# A part of a call set its tolerance

**Found by** an independent test, which a model ran. The planes' norms differed, and the tolerance was 0.003.

**Cause.** The scale was the mean norm of only the chunks that had arrived, or that used the cache.

**Fix.** It is taken over the whole call. Inputs without a key yet count as zero, which needs no further pass and can only make it stricter.

**Cost.** Fewer hits under a tight tolerance while few locations use the cache.

**Test.** `tests/cache/test_linear.py`.
