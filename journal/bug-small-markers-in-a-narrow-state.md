---
topic: Bugs
summary: Small, dense markers passed for an even sample, and a narrow state spoilt faint features in line with them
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

**Fix.** `marker_density` divides the spot at each view's deepest pixel by its width. Over 40 times the body's density, the state is wide.
It reads 0.8 to 1.7 times the true ratio, since the body's density is taken along the longest ray. A slab far thicker than the sample raises it too. Noise lowers it, by a third for a ball of 16 pixels at 1,000 photons.

**Still open.** On `Case("beads", 256)` at 20°, features of 1% change by 9 to 13% beside markers of 15 times, and by 28 to 34% beside those of 30.
A limit of about 10 should mend that. But the simulated chip reads 16 at 256 pixels and 34 at 2048, so nearly every chip would need twice the state.
A marker also goes unseen if a broad part casts a deeper shade. A unit for each short run of a line would remove the cause, and change the saves' format.
