---
summary: A half turn about an off-centre axis lost the part of a sample that lay far from the axis
status: fixed
release: 0.3.0
replaced: Its search for a far part, by [asking-about-arcs](../../decisions/geometry/asking-about-arcs.md)
---

# A half turn about an off-centre axis cut the sample off

- **Found by:** suspected in a review by a model, and then reproduced with `recon`.
- **How it showed:** With the axis at column 20 or 34 of 96, a sample beside the axis stayed in view throughout a half turn. The volume lacked 20% to 53% of it,
  and the rest was 33% to 91% off. Nothing was said.
- **Cause:** A shadow that no edge cuts was taken to lie within half the detector's width of the axis. That holds for a full turn, or a centred axis.
- **Fix:** The survey notes the shadow's first and last columns. If part of a turn shades any that lie farther out, the grid and the volume reach to the far edge.
  The same scans are now whole, and 5% to 18% off. If another edge cuts such a sample, an axis in the outer 30% stops the run, as it did for the nearer edge.
  None of 946 sound scans of a centred sample is widened, with stripes, fringes, spread noise or 25 photons a pixel.
- **What failed:** Counting any column that differs from the flats. An independent retest by a model found that a beam whose far flank had moved by 4% then stopped a sound scan, or widened it.
  Now only shade counts that comes and goes, by over 15% of the peak. That [lost a light part beside a dense pin](../solver/a-dense-pin-hid-a-light-samples-reach.md).
- **Cost:** Such a volume is up to twice as wide, and `plan --sample-fits` doesn't allow for that. A wide sample with its axis in the middle 40% is still cropped to the detector's width.
  A job that an earlier release began keeps its grid.
- **Tests:** Those for the far side in `tests/recon/volumes/test_off_centre.py` and `tests/lamino/test_survey.py`.
