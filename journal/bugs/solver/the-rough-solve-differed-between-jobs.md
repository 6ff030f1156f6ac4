---
summary: The rough solve that refills the data term followed the cache and a sweep's first weight, so it is now exact, at weight 1, with a measured step
status: fixed
release: 0.5.0
---
# The rough solve differed between jobs

**Found by** an independent test, run by a model. An off-centre axis, a detector's gaps, rolled corners and ray weights all refill the data term from a rough solve of 20 iterations.

| How it showed | Cause |
|---|---|
| A thin, wide plate was 18% from its `--no-cache` volume over the sample | Its step turns back once, harmlessly. The exact solve believed one turn and the cached one three, so only the exact one repeated the rough solve at half the step |
| In the sweep `5,1`, the volume of weight 1 was 3% from that of weight 1 alone | The rough solve took the first weight, and all weights share its data term |
| By reading: if all four trial steps turned back, the job went on without its refills | The trials never measured the step |

## The fix

The rough solve is always exact, and has TV weight 1. So the data term has the same bits with and without the cache, under any weights.
Every solve needs three turns in a row, since a step that is really too long keeps turning back. The rough solve then measures the operator's norm, as the main solve does, and both use that step.

A refill for each weight would have kept single jobs' volumes as they were. It needs a data term for each weight, in memory and in every save.

## Cost

The rough solve's planes travel whole. A single job with such a refill and a weight other than 1 moves by up to a few percent, to what a sweep that began with 1 gave it.
A region's coarse solve still has the sweep's median weight, as its manual says.

**Tests:** `tests/engine/test_rough_solves.py`.
