---
topic: Bugs
summary: A band's phase filter stops short of rows that are unlike the band
---

# Paganin's filter drew on what was cropped away

**Found by.** An independent test of [an earlier fix](bug-paganins-filter-saw-only-the-chosen-rows.md), which a model ran.

**How it showed.** A holder or a dead module just beyond the chosen rows left a light sample 160% off, with status 0. A slit's drifting edge stopped the run.

**Cause.** Every row whose flat had light was used, whatever the projections showed there. Those rows were also binned from their own start, which could move the band by part of a bin.

**Fix.** In eight views, each row's filtered mean is held against the range of the band, filtered by itself. The rows end halfway to the first that is far outside it. All three scans are 14% off, as without the fault. The rows now begin at a whole bin. It costs reading and filtering eight views.

**Still open.** A holder that absorbs under three times as much as the band's darkest detail passes for more of the sample. A fault beside the band in only a few views can be missed.

**Test.** `tests/recon/test_options_together.py`, with an expected failure for the light holder.
