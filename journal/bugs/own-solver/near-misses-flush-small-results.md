---
summary: Near misses rounded results under about 1e-27 to zero, and a solve ended 33% off.
status: fixed
release: 0.3.0
---

# Near misses rounded results under about 1e-27 to zero, and a solve ended 33% off.

The independent test of clients, run by a model, found it with two ranks over TCP.

Codes take a unit under 1e-35 for zero, and only the inputs' range was checked. Now the nodes sum each result's size after a near miss. A location whose input or result is outside 1e-12 to 1e17 is sent again whole, and goes on travelling whole until it is back in range. Empty slices therefore travel whole too.

Test: `test_near_misses_keep_results_of_any_size`.

**Cost.** Not timed by itself. [This release's fixes](../../decisions/code/what-each-release-cost.md) were timed together.
