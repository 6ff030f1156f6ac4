---
summary: A client of 256 MB took 495 once large results had displaced small ones
status: fixed
release: 0.7.0
---

# Displaced keys stayed in the heap

**Found by** an independent test, which a model ran. Its own count was right.

**Cause.** The heap was never returned. Our first cure did only that, and gained nothing: the stepwise trimming of the arena held a copy of the list of entries, and so kept them all alive.

**Fix.** Trimming walks the live list from its end, and the heap is returned whenever the keys have shrunk by half, or by a sixteenth of the memory. The client now takes 339 MB.

**Cost.** That put waits for `malloc_trim`.

**Test.** `tests/cache/test_limits_of_lookups.py`.
