---
summary: A rightly centred band of rows on a noisy plate was stopped
status: fixed
release: 0.3.0
---

# A rightly centred band of rows on a noisy plate was stopped

- **Found by:** an independent retest by a model, of [the check for bands](a-band-of-rows-skipped-the-checks.md). Partly mended.
- **How it showed:** 37 of 350 sound tilted bands off the frame's middle, of 25 to 3,000 photons, were told to choose more rows.
- **Cause:** A small solve had to foretell 40% of the views' energy, of which over 90% was noise.
- **Fix:** It is also enough that the solve surely beats the tilt's other sign. In a slab in the air, that sign fits as well or better. Now 10 of those 350 stop.
  None of 154 bands in the air that only this check stopped gets through. Two of three whose slab holds a part of the plate do.
- **A regression:** Without a slab, a band in the air could beat that sign, as an independent retest by a model found. The sign now counts only for given slices.
- **Still open:** The faintest bands still stop. Under `--slices all`, 61 of that retest's 145 bands in the air passed before this change too, since their depth was not checked. [Now it is](the-whole-depth-could-be-air.md).
  With given slices, 6 of 286 bands in the air pass, as before, because their views agree a little or no edge seems cut.
  Judging those whose views agree a little would stop two. That was left out, since the small solve's binning could hide a sound plate's fine texture.
- **Cost:** One more small solve for a band that would have stopped.
- **Tests:** `tests/recon/volumes/test_band_of_rows.py`, with an expected failure.
