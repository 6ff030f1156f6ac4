---
summary: A lookup_many that could not finish in 5 ms withdrew the hits that it had, too
status: fixed
release: 0.5.0
---
# A long batch lost every hit

- **Found by:** an independent test, run by a model. 250 results of 512 KB hit one by one, and none as a batch, in 50 of 50 calls.
  Another found that a solve's batch without a hit never looked at the clock: 200 inputs of 1 MB took 50 ms.
- **Cause:** The batch worked until its deadline had passed, and the last look at the clock then withdrew everything. A huge input, a slow fetch or thousands of leftovers did the same.
- **Fix:** A batch takes on no input after half of its time, and once it has a hit, gives up at three quarters (`cache/solve/batch_clock.py`). It reads local results first, in small groups, looks at the clock every 512 KB, and doesn't touch its leftovers.
- **Cost:** A batch that took nearly the whole deadline now loses its tail. Over 128 inputs take a second round trip.
  With parts of 256, the search alone used most of the time, and 38 hit. A declared solver's leftovers are not stored, since its gates have not seen them.
- **Test:** `tests/cache/test_long_batches.py`.
