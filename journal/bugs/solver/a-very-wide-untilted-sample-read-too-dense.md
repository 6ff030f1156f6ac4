---
summary: An untilted sample of over three detector widths read up to three times too dense, and no run called its density an estimate
status: open
release: 0.6.0
---

# An untilted sample of over three detector widths read up to three times too dense, and no run called its density an estimate

**Found by** the independent review of the manual, run by a model. A square of four widths read 1.5 times its density, with exit status 0.

**Cause.** For level rays the coarse volume ended 1.5 widths from the axis. A wider sample was squeezed into it, however flat its shadow.

**Fix.** If the disc that best fits the mean view doesn't fit in that volume, ever wider cells go on to 4.5 widths from the axis. Narrower samples are solved as before.
Under 5° of tilt a wide sample's run has a notice, and its volume the parameter `mean_density_estimated`.

On 120 fresh discs, ellipses, squares and strips of 64 columns, with grains, noise, rings, fringes and hardening, the coarse solve's density over the truth was:

| Widths | Scans | Before | Now | Over 20% off, before and now |
|---|---|---|---|---|
| 1.3 to 3 | 59 | 0.79–1.18 | the same | 1, 1 |
| 3 to 8 | 61 | 0.85–3.01 | 0.34–1.12 | 46, 13 |

**What the data can't hold.** A disc's width shows only in the curve of its shadow. At four widths that falls by 3% from the middle to the detector's edge,
and at eight by 0.8%. So a shading of 2% from the flats took a disc of four widths from 0.98 to 0.54, where it had read 1.27. Rings took one square of 3.4 widths from 1.24 to 0.34.
And only a known outline ties that curve to the density: an untilted strip of 10 by 1.2 widths still reads 0.88.

**Not kept.**

- The wider volume for every untilted sample: strips fell from 0.94 and 0.88 to 0.80 and 0.75, and a square of two widths from 0.99 to 0.91.
- Cells out to ten widths: with that shading, a square of four widths read 0.21.
- Four times the coarse iterations. They take the strip at 2° from 0.83 to 0.95, but [spoil thick discs at 20°](../geometry/wide-plates-got-false-layers.md).

**Stored jobs.** An earlier release's save keeps the data term that it has.

**Cost.** One more search for a disc in the coarse solve, and for such samples twice its iterations on more cells. Its size doesn't depend on the scan.

**Tests.** `tests/lamino/test_plate_density.py`, where two strips are expected to fail, and `tests/recon/volumes/test_wide_densities.py`.

**Later.** A light plate beside dense grains lost the notice when it came to count as barely cut, as an independent test by a model found. It has it again.
Grains about the axis make a shadow look like a narrower disc's: such a square of four widths reads 1.47, and that light plate 1.86.

**A fitted outline failed too.** We started the coarse solve from the uniform rectangle or ellipse that best fits every view, with its turn and centre, on the wider cells.
Of 60 scans at 0° and 1°, half with grains, shading and hardening, 10 had been over 20% off, and 14 then were. Some strips went from 0.84 to 0.98, but others from 0.83 to 0.51.
An oval went from 0.95 to 1.76, although that start explained its views to 0.7%. So no misfit tells the right density from the wrong one.
Doubting all such volumes would stop the other 50 of those scans, and every local tomography, so they keep their notice.

## Asking for the width

`--sample-width` now gives a disc's diameter or a rectangle's sides. A robust fit of the rays' lengths places and turns that outline, with a free density for each row.
The coarse solve starts from it and stays inside it. The search for a very wide disc is deleted. On 100 fresh scans (`benchmarks/sample_widths.py`), the body's density over the truth was:

| Content | 0.5.0 | Told | `unknown` |
|---|---|---|---|
| Plain | 0.92–1.02 | 0.98–1.00 | 0.93–2.32 |
| Texture | 0.77–1.13 | 0.98–1.01 | 0.95–1.73 |
| Shading and hardening | 0.50–1.16 | 0.93–0.99 | 0.90–1.68 |
| Dense grains | 0.48–1.71 | 0.82–1.11 | 0.33–2.55 |
| Pins | 0.65–1.33 | 0.38–1.16 | 0.84–2.30 |
| Over 20% off | 12 | 1 | 19 |

The two strips and the crowded grains that were expected to fail now pass. On 100 other scans, solved without the floor:

| Variant | Over 5% off | Over 20% | Range |
|---|---|---|---|
| The outline, placed by the four darkest rows | 19 | 2 | 0.83–1.33 |
| Only as the start, with the cells outside it free | 25 | 4 | 0.18–1.30 |
| Without [keeping dense parts apart](a-dense-part-spoils-a-wide-untilted-samples-density.md), which we had hoped to delete | 36 | 16 | −0.59–3.21 |
| Outer cells that widen by 1.08, not 1.2 | 17 | 3 | 0.82–1.34 |
| Placed by eight rows over the whole shadow. Under a slight tilt the darkest rays leave by the faces, and show no side | 18 | 2 | 0.79–1.30 |
| **That, and smoothing the outside only within the outline** | 17 | 1 | 0.80–1.30 |

That smoothing had blurred the rim over the widest cells, which left a disc of 11 widths at 0.93.

**The guess is not missed by contrasts.** Without it, the scatter in plain bodies was 2.3% of their density, and with it 2.0%. Only their mean is further off, which the volume says.

**When to ask.** Even samples of 0.8 to 1.8 widths were a median 4% off, and dense grains emptied some. So a solve asks once the usual view's lighter side has a tenth of the usual column's attenuation.
A bar whose tips leave the view is not asked about. Nor is filtered noise that passes for a wide sample.

**The coarse layers ended with the slab**, as we found by attacking this with other scans. A coarse row that straddled the slab's face made the last layer too dense, and so chosen rows of a tall pillar read 0.87, in spite of its true width.
At 3°, rays leave the whole depth through more of that pillar, and it read 1.24. Untilted, the layers are now the coarse rows themselves. Under 5°, those of a whole depth go on as far as the rays rise. Both read 1.01.
A thin plate in the whole depth at 4.5° fell from 0.60 to 0.29, but needs its `--slices` in either case.

**Not mended.** The slices within a coarse row of a level face get their neighbours' margin: the last slice of an untilted disc read 1.13. A false width goes unnoticed unless it is narrower than the view: 400 pixels for 99 gave 0.74.
The views can't refute it, since a dense core in a wide, light tube casts the same shadow.

**Tests.** `tests/recon/volumes/test_sample_width.py`.

**A sample that overhangs on one side only was not asked for its width,** as an independent tester, a model, found. The question went by the view's lighter side.
A half turn of a cylinder whose edge stays near the axis read 1.13 times its density, with the notice, as in 0.5.0. With `--sample-width` it read 1.002. 
Now it is enough that one side is shaded in most views, and both in a quarter. Of 15 cylinders beside the axis, that asks about the five which read 3 to 28% too dense, and none of the ten within 2.2%.
The darker side alone would have asked about every offset scan, and a quarter of the views alone about a strip's tips.

**A far too large width** is now asked about, if it is two views or more and the sides have under 0.6 of the usual column's shade. That catches true widths up to 1.15 views. Beyond, the shadows are too alike.
