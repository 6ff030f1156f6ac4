---
summary: Tiles are solved as a batch, matched by masked correlation near the motors' positions, and blended block by block
status: stands
release: 0.6.0
---
# Mosaics

## The problem

A model's prototype stitched nine simulated tiles of 192²×32 by hand. At the motors' positions, up to 2 pixels off, the error was 0.68. At the true ones it was 0.23.
So the tiles need only be placed and blended, and one solve over all of them is not called for.

## The design

| Step | Choice | Why |
|---|---|---|
| Matching | Normalised correlation of fine structure, within both tiles' cylinders, in 3-D, on at most 512²×48 voxels | A cylinder's rim and each tile's shading would pull a plain correlation. The norms are summed over z, which spares six of nine large FFTs |
| The fraction of a pixel | A quadric through 27 scores | It was within 0.05 pixels, so no upsampling was tried |
| How the motors lie | All eight ways are tried on six pairs | Files don't say. The best must clearly beat each other way on the pairs where they differ, or the user is asked |
| Places | Least squares over all pairs | A pair that others outvote is set aside. In a single loop none can be, so that is an error |
| Blending | Lanczos resampling, and weights that fall to the cylinder's rim | A tile within 0.1 pixels of the grid is not resampled |
| uint16 | A first pass blends without writing, to find the range | Lanczos overshoots by up to 1.55 times along each axis, so a bound from the tiles would waste two bits |

On the prototype's scans, which share no code with nearhit, the tiles were placed within 0.02 pixels. The error was 0.232 and the density 0.999 of the truth. Placing and blending took 1.0 s, after a batch of 31 s.

## When two tiles agree

A correlation of 0.6 always counts. A lower one counts if it stands out from those at other shifts. Of 380 pairs of unrelated textures, with overlaps of 26 pixels:

| Times the spread | 4 | 5 | **6** |
|---|---|---|---|
| False matches | 9 | 1 | 0 |

In a small overlap the spread is mostly the structure's own. So true tiles of 96²×24 in noise of 1.5 times their contrast were refused too. Larger overlaps stand out more.

## What failed

- A grid of solder balls correlates by 0.87 to 0.99 in all four directions, and a wrong one was often best. No margin mends that, so such a mosaic is asked for `--motor-axes`. It was then placed within 0.005 pixels.
- Blocks were first cut evenly, which broke the pyramid's need for multiples of its coarsest step. A test of resuming showed it.

A tile of another sample with the same lattice would pass for this one's.
