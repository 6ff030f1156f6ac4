---
summary: A zinger in one flat or dark went into the mean, and made a ring
status: open
release: 0.3.0
---

# A zinger in one flat or dark went into the mean, and made a ring

A lead from an independent test, run by a model, whose backprojections were 12 to 18% off.

**Cause.** The means were plain, and a pixel that is a little too dark in every view is not repaired.

**Fix.** With three frames or more, a pixel's largest value is left out if it exceeds the next by eight times the usual gap, by 5% and by 20 counts, and under 2% of the pixels are so.
Other scans keep their means bit for bit.

**Two flats.** Another lead of such a test was zingers of 2×2 pixels. Their size doesn't matter, but with two flats, three strong ones put a small volume 73% off, and the sound flat was left out as shaded.
Two frames now count too, where the larger value is also above its neighbours', and screening judges two flats without their zingers.

**Still open.** A lone flat's zinger (72% off in that scan) or a lone dark's (2%) stays. The frame alone doesn't tell it from a bright spot of the scintillator, which must stay.

**Cost.** A large job's id holds the plain means, so that stored jobs are still found. Its flats and darks are therefore read twice.

**Test.** `test_a_zinger_in_one_flat_or_dark_stays_out_of_the_mean`, and the next two.
