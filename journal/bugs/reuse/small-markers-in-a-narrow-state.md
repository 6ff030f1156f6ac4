---
summary: Small, dense markers passed for an even sample, and a narrow state spoilt faint features in line with them
status: fixed
release: 0.4.0
replaced: Its limit of 20, in part, by [squared-counts](../../decisions/iteration/squared-counts.md)
---

# Small markers in a narrow state

**Found by** an independent test through the command, run by a model with its own projector. In a plain plate of 512 pixels with fifteen markers of a few voxels,
features of 1 to 4% changed by up to 71%, and by 137% if they were put on a marker's line of voxels. The drift stayed under 0.1%.
Features that stood three times above the clutter around them changed by under 5%.

**Cause.** The guard compared shades along whole rays. Six voxels at 100 times the density cast about the shade of the plate, so the sample passed for even,
and more easily the larger it was. But the densest voxel sets the units of its line's 16-bit volume and 8-bit momentum.

| Tried, with markers of 100 times at 6° and 12° | Worst change |
|---|---|
| Nothing | 137 and 79% |
| The dual's dither on the volume and the momentum too | 24 and 75% |
| A wide state, with the same hits | 1.9 and 1.6% |

Kernels of 32 bits did not help on five untilted scans.

**First fix.** `marker_density` divides the spot at each view's deepest pixel by its width. Over 40 times the body's density, the state is wide.
It reads 0.8 to 1.7 times the true ratio, since the body's density is taken along the longest ray. A slab far thicker than the sample raises it too. Noise lowers it, by a third for a ball of 16 pixels at 1,000 photons.

That left features of 1% on `Case("beads", 256)` at 20° off by 9 to 13% beside markers of 15 times, and by 28 to 34% beside those of 30. A lower limit can't work,
since the simulated chip, whose true ratio is 9, reads 34 at 2048 pixels. A marker also goes unseen if a broad part casts a deeper shade.
Shaping the rounding's error gains only about threefold. On three scans of beads:

| Error diffusion along the line | Worst change |
|---|---|
| None | 37, 57 and 157% |
| Of the momentum | 34, 69 and 128% |
| Of the volume | 15, 27 and 69% |
| Of both | 15, 22 and 48% |
| Of the second order | 15, 28 and 91% |

**Second fix.** Every narrow step reads the volume's peak from the lines' units, and the state widens once that is 20 times the body's density.
That density is `(Σ x^½ / Σ x^¼)⁴` over one line of each row. The median shade over the longest ray was tried first, and put chips above failing beads.

| Sample | True ratio | Measured | State | Worst change |
|---|---|---|---|---|
| Simulated chips, 48 to 384 pixels | 9 | 11 to 18 | Narrow | 0.5% |
| Simulated particles | 17 | 23 | Widens | |
| Beads | 11 | About 17 | Narrow | 5.6% |
| Beads | 13 | Over 20 | Widens at step 12 | 3.3 and 5.6% |
| Beads, with the first fix off | 31 to 101 | Over 20 | Widens at step 1 | 4.4 to 9.4% |

The first fix stays: a job that starts wide makes its kernels once, and ended 2% off. The limit is for features of 1%; fainter ones in line with a chip's metal move by more.
