---
summary: A zinger in one flat or dark went into the mean, and made a ring
status: fixed
release: 0.3.0
---

# A zinger in one flat or dark went into the mean, and made a ring

A lead from an independent test, run by a model, whose backprojections were 12 to 18% off.

**Cause.** The means were plain, and a pixel that is a little too dark in every view is not repaired.

**Fix.** With three frames or more, a pixel's largest value is left out if it exceeds the next by eight times the usual gap, by 5% and by 20 counts, and under 2% of the pixels are so.
Other scans keep their means bit for bit.

**Two flats.** Another lead of such a test was zingers of 2×2 pixels. Their size doesn't matter, but with two flats, three strong ones put a small volume 73% off, and the sound flat was left out as shaded.
Two frames now count too, where the larger value is also above its neighbours', and screening judges two flats without their zingers.

**At first,** a lone flat's zinger (72% off in that scan) or a lone dark's (2%) stayed. The frame alone doesn't tell it from a bright spot of the scintillator, which must stay.

**Cost.** A large job's id holds the plain means, so that stored jobs are still found. Its flats and darks are therefore read twice.

**Test.** `test_a_zinger_in_one_flat_or_dark_stays_out_of_the_mean`, and the next two.

## A lone flat, and many spots

**A lone flat.** Its ratio to the median of five projections is free of the pixels' gain and of the scintillator's spots. A spot in that ratio is the flat's, or the shadow of a part on the axis, and the flat itself tells which.
The ratio is interpolated across the spot, so each pixel keeps its own gain, to within 4% in the test. A lone dark's spot is one that the flat lacks.

- **What failed:** filling with the median of a ring, and searching the ratio as it is. The slope of the sample's median shadow hid a spot of 45%, and biased the fill.
- **Not found:** a lone dark's spot that is smaller than about six times the spread of the pixels' gain.

**Many spots.** With 0.2% of the pixels hit in each of 20 flats, 4% of the mean's pixels are hit, and the rule above gave up altogether. Where the projections have spots, each pixel's mean now leaves out every value far above its median.

Both are a stored correction (`spotted_references`), so an earlier job's references stay as they were. The tests are in `tests/scans/test_stray_spots.py`.
