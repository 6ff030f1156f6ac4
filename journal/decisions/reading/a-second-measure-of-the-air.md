---
summary: The pixels outside the sample's outline check the level of a followed beam and may raise a question, but never set it
status: stands
release: 0.7.0
---

# A second measure of the air

**The problem.** A few patches give a changing beam [a wrong level](../../bugs/screening/noisy-air-gives-the-beam-a-wrong-level.md). A scan counts as wrong if that is off by 2% of its mean attenuation.

**The measure.** In 24 views, blocks are air if they and all within two blocks are within four standard errors of the air's level (`checks/screening/clear_pixels.py`).

| Use, on the 512 followed beams of 1,800 scans | Wrong | Newly wrong | Asked |
|---|---|---|---|
| Patches alone | 37 | | 0 |
| The pixels set the level | 17 to 47, by the blocks' size and the outline's rule | 5 to 30 | 0 |
| The mean of both | 18 | some | 0 |
| That, and a question if they are 2% apart | 9 | some | 21 |

The last looked best, but failed on scans that it was not chosen on. Faint tails darken the pixels, and in a small frame they hold the flats' noise too.
It stopped four sound scans of the tests, moved an archived sound job by 1.1%, and took a cup with rings from 1% off to 9% once its question was answered.
Moving the level only by what exceeds 2% left most wrong scans just over that limit.

**The decision.** The pixels only ask, from 3% and four of their standard errors apart, so no scan's frames change and none becomes wrong.

| 480 samples, of which 180 were fresh at first | 0.6.0: asked, wrong | Now |
|---|---|---|
| A steady beam | 202, 2 | 203, 2 |
| Five changing ones, 2,400 scans | 1,528, 82 | 1,556, 66 |

So 16 wrong scans and 13 right ones are newly asked about, one of those under a steady beam. The figures include [the question about an even shade](../../bugs/screening/faults-that-look-like-a-sample.md).

**What is left.** Among the 66 are bars that cover the frame in some views and absorb little in the mean, decays of 1% that are left in, and frames with too little air beyond their fringes.
A very light plate is as still and as even in all pixels as in the patches, so this can't tell it from air.

**Cost.** A scan whose air is followed has 24 more views read. **Test:** those of the air's level in `tests/scans/test_screening_beam_evidence.py`, one with an expected failure.
