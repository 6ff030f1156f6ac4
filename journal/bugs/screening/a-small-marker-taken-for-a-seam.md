---
summary: A sound scan with one or two small dense markers was stopped for the order of its frames
status: fixed
release: 0.4.0
---

# A sound scan with one or two small dense markers was stopped for the order of its frames

Found by an independent test, run by a model, and also in the last release.

**Cause.** The search for seams compares the means of coarse patches. A small marker changes none of them while it is inside one,
and two at once when it crosses a border in one step. That is a jump among small steps, and other views with the marker in the same patch look alike.

**Fix.** What one patch gains and its neighbour loses is taken out of a step before it counts as a jump, for two pairs of patches.

The table is for 120 simulated sets of 1 to 8 markers in air, 384 pixels wide, each at three numbers of views from 100 to 600.

| | Sound scans stopped, of 360 | Wrong orders, of 720: stopped at a seam | Stopped by chance, elsewhere |
|---|---|---|---|
| Before | 24 | 372 | 45 |
| After | 0 | 367 | 0 |

**What failed.** Sampling every row only moved the false seam. Levelling the two most unlike pairs of neighbours, whatever their signs, stopped only 311 of the wrong orders.

**Limit.** With only markers in view, this search misses half of the wrong orders. It already missed 42% of them.

**Test.** `test_a_small_marker_is_not_taken_for_a_wrong_order`.
