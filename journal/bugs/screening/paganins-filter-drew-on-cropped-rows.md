---
summary: A band's phase filter ends its rows where they leave the least halo
status: open
release: 0.5.0
---

# Paganin's filter drew on what was cropped away

**Found by.** An independent test of [an earlier fix](paganins-filter-saw-only-the-chosen-rows.md), which a model ran.

**How it showed.** A holder or a dead module just beyond the chosen rows left a light sample 160% off, with status 0. A slit's drifting edge stopped the run.

**Cause.** Every row whose flat had light was used, whatever the projections showed there. Those rows were also binned from their own start, which could move the band by part of a bin.

**The first fix** ended the rows halfway to the first whose mean was far outside the band's range. It missed light holders and pins (43 and 75% off). It also cut through the fringes of a dense part of the sample itself, which left a light band beside it 97% off.

**Fix.** In eight views, the filter is tried with up to eleven ends on each side. Each is scored by the filtered slope in the band's last rows, over the unfiltered slope at the same place. A sample's own slope is steeper before the filter, and a halo's is absent there. All rows are kept unless an end lowers the score: by 30% at the band's edge, and by 3% far from it. The rows begin at a whole bin.

Of 1,056 propagated scans, these are over 10 points worse than the better of all rows and the band alone:

| Beside the band | Of | Band alone (0.4.0) | All rows | First fix | Now |
|---|---|---|---|---|---|
| The sample's own material, bands of 16 or 30 rows | 377 | 232 | 0 | 40 | 10 |
| The same, 1 or 4 rows | 391 | 326 | 0 | 61 | 37 |
| A twentieth of its δ/β, 16 or 30 rows | 140 | 40 | 46 | 22 | 11 |
| The same, 1 or 4 rows | 148 | 66 | 52 | 14 | 17 |

A second independent test, which a model ran, found that a gap marked with 65535 just beyond the band passed for air, so that the last slice had 0.57 of its density. Screening sees only the chosen rows, so the others are now searched for such marks. It also found that unequal exposures switched the first fix off; slopes don't depend on them.

**What failed.** Ending at the quietest row before one that is level only without the filter kept the first fix's faults. The vertical slope alone cut a sixth of plain cones. A limit of 10 or 20% cut spheres. With 30% for far ends too, noise hid a distant pin's halo (47% off), as a retest by a model found.

**Thin bands** beside foreign material were the one row in which the first fix did better, so we tried to win them back, on two further sets. These are the poor ones among bands of 1 or 4 rows:

| Ends | Foreign, of 278 | Own material, of 768 |
|---|---|---|
| The first fix | 24 | 99 |
| **As it is** | **25** | **57** |
| The nearer of those two | 19 | 130 |
| The first fix's, where it alone finds something on both sides | 20 | 94 |
| A limit of 20 or 40% at the band's edge | 25 or 31 | 80 or 41 |
| Scored on the mean view, or as a band of 8 rows | 26, 32 | 74, 56 |
| Both ends may close in to 8 unbinned rows, not 8 binned ones | 19 | 73 |
| The same only for a gain of 40% | 22 | 67 |

The first fix's lead is within the sets' scatter, and its mean error is a quarter larger. Closing in further mends a band between two holders under a long filter, which is otherwise 4 to 40 times off.
But it cuts the fringes of the sample's own layers at the same distance, which left 16 bands 1 to 21 times off, most of which had been right. So nothing was changed.

**Still open.** A holder that touches the sample, or holders on both sides of a thin band, can still cast a halo, as they do in the whole frame. A level layer with graded faces can be cut. A fault that lies between the eight views is missed.

**Test.** `tests/recon/volumes/test_options_together.py`, with expected failures for a holder that touches the sample, and for two around a thin band.
