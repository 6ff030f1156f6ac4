---
summary: A uniform wide plate with its true slices got false layers at slight tilts, or off centre
status: fixed
release: 0.3.0
---

# A uniform wide plate with its true slices got false layers at slight tilts, or off centre

**Found by** the independent test of scans, run by a model. Slices had 0.03 to 2.5 times the true density at 5°, and ±9% at 20° off centre, with exit status 0.

**Cause.** The coarse solve that fills the margin ended 1.5 detector widths from the axis, but fitted every detector row. Rays that
cross the plate farther out could only be explained by piling density into some layers. A second cause hid behind it: the fit starts from
a disc, and mended a wrong outline by changing the layers, since tilted views hardly constrain those.

**Fix.** Around its even cells the coarse volume has cells that widen by a fifth each, out to the last ray. The fit first changes all
layers together, which finds the outline, and only then each layer. Untilted scans, and tilts under about 0.15°, are as before.

Slice means over the truth, lowest to highest, on 64 columns:

| Tilt, slices | Sample | Before | Wider volume | And the outline first |
|---|---|---|---|---|
| 1°, 8 | endless plate | 0.00–6.53 | 0.97–0.98 | 0.97–0.99 |
| 5°, 8 | endless plate | 0.02–2.15 | 0.99–1.01 | 0.99–1.00 |
| 10°, 32 | endless plate | 0.11–5.54 | 0.99–1.01 | 0.99–1.01 |
| 20°, 32 | endless plate | 0.97–1.17 | 0.99–1.01 | 0.99–1.00 |
| 2°, 32 | square of 4 widths | 1.10–1.70 | 0.88–0.94 | 0.97–1.01 |
| 5°, 32 | strip, 10 by 1.2 widths | 0.63–1.03 | 0.54–0.76 | 0.96–0.97 |
| 2°, 32 | the same strip | 0.60–0.93 | 0.32–0.63 | 0.75–0.84 |

**What failed.** Leaving out the rays that pass the volume can't work: at 5° one ray runs 11 thicknesses through the plate, so rays that
cross the solved grid leave the volume too. More iterations (160, 500) made things worse, as the fit moves on along what the data
leaves open: a thick disc of 1.4 widths at 20° went from 0.91–1.08 to 0.67–1.41.

**Still open.** Under 5°, the strip reads up to 28% low, and discs up to 12%. With nearly level rays that is the problem of a wide untilted
sample. At 20° and 45°, single slices of a disc of 1.4 widths are up to 7% off.

**Stored jobs.** A save holds the spoilt data term. So an earlier release's job with a given slab, whose rays leave the old coarse volume, is not resumed:
the command starts afresh, says why, and keeps the old state.

**Cost.** The coarse solve, whose size doesn't depend on the scan, takes twice the iterations, on more cells at slight tilts.

**Test.** `tests/lamino/test_plate_density.py`.

## Air in the slab

An independent test, run by a model, found that this fix broke plates with spare slices. At 1° to 3°, a square of 1.4 widths read 0.44 of its density, where 0.2.0 has 0.92,
and an oblong was stopped for phase fringes. The starting disc filled every layer, so it took the air above and below for the fading rim of a far wider plate.
Each radius now gets its own layers too, and such a disc is taken if it leaves under a quarter of the squared misfit.

| Density over the truth, 12 slices solved in 24 | Without wider cells | With them | Now |
|---|---|---|---|
| Square of 1.4 widths, at 1°, 3° and 6° | 0.74, 0.94, 0.70 | 0.50, 0.60, 0.51 | 1.02, 1.01, 1.03 |
| Strip of 10 by 1.2 widths | 0.85, 0.89, 0.69 | 0.38, 0.38, 0.46 | 0.94, 0.97, 1.00 |
| Square of 4 widths | 1.55, 1.31, 0.82 | 0.44, 0.31, 0.58 | 1.57, 1.03, 0.58 |

With the true slices nothing changed. Taking the better disc always spoilt a strip (0.55 for 0.84). The last row has grains about the axis, which make the shadow
look like a narrower disc's; untilted it reads 1.47. Where no air is in view, spare slices still share the mass.
Test: `test_air_in_the_slab_is_not_taken_for_a_far_wider_plate`.
