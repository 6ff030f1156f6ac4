---
summary: A lookup stalled for a second while its client gave memory back
status: fixed
release: 0.3.0
---

# A lookup stalled for a second while its client gave memory back

**Found by** the independent test of the cache, run by a model.

**Showed as** 932 ms for a 1 KB result, after other jobs had cut a share of 3.6 GB.

**Cause.** The whole excess was freed in one call, under a lock that lookups waited for.

**Fix.** It is freed 2 MB at a time. And lookups no longer wait for that lock: noting hits, dropping entries and charging are put
off until it is free, `copy=False` copies after 1 ms, and a fetched payload is not kept. They also skip the mirrors' and the
deferred lookups' locks when those are held. Freeing outside the lock was rejected: it could zero a result that had just been
pinned there. Three locks still have no deadline: an operator's tally, its pending misses and a peer's breaker. Nothing that
blocks is done under them, so they cost what the interpreter's own lock does.

**Cost.** None measured.

**Test.** `tests/cache/test_flat_deadline.py`: the last two.
