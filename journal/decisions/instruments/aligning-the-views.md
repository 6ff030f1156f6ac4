---
summary: Views are aligned by projection matching on copies of at most 256 columns and views, never at full resolution
status: stands
release: 0.4.0
---

# Aligning the views

A prototype that ran four full-size solves took 3.6 times as long as a plain job, and ended at 1.2 times a steady stage's error.

**Binned copies are enough.** A view has thousands of pixels, so matching is exact to about a hundredth of a binned pixel. These are the errors of the shifts, in unbinned pixels,
on scans of 192 columns:

| Sample | Shifts | Binned by 8 | By 4 | By 2 |
|---|---|---|---|---|
| Wide board | 3.2, up to 10 | 0.15 | 0.05 | 0.015 |
| Chip that fits | 3 | 0.07 | 0.02 | 0.01 |
| Wide tissue, 2,000 photons | 1.5 | 0.3 | 0.1 | 0.05 |
| Particles, half a level turn | 2 | 0.1 | 0.06 | 0.04 |
| Board with solder | 2 | 0.9 | 0.15 | 0.08 |

So the leader aligns 256 views alone, and matches the others to the volumes that those gave. The result then doesn't depend on the number of nodes.

**The volume is a plain least-squares fit,** three steps of conjugate gradients a round on what the last round left, and not the engine's TV solve.
That needs no filled margin, which took a second each time: unmeasured pixels just have no misfit, and a high-pass filter removes the outside's broad shadows.

## What failed

- **A perfect lattice ran away by 20 pixels,** steady or not, because the coarse copies hold nothing of it. A copy is now skipped unless its first volume explains most views.
- With only the finest copy it still drifted by 0.3 pixels, since a lattice's few frequencies leave some patterns of shifts free. Exact slopes in place of differences
  left 0.2. Now such a copy may only confirm that the stage was steady. Otherwise the run stops.
- **Scaling each view's pull by how much of its shadow it shows** did nothing for the lattice, and stranded the views with the largest shifts (errors of 0.6 to 1.3). It was undone.
  Such a view now tries a jump by cross-correlation.
- A momentum of 0.8 in place of 0.5 took half a tilted turn from 0.33 to 0.20. It did nothing for an untilted wide sample, which keeps 0.9 to 1.3 of 2 pixels:
  only opposite views check one another there.

## The notice without `--align`

The misfit's probe already projects the finished volume in 13 views, so each view's misfit is regressed on that shadow's slopes. Over seven kinds of scan, jitter of 0, 0.25, 0.5 and 1 pixel
read 0 to 0.04, 0.12 to 0.18, 0.23 to 0.38 and 0.42 to 0.76. The limit is 0.2. An eighth, wide tissue at 100 photons, shows nothing.
Phase retrieval makes neighbours share their noise, which set it off falsely until chance was estimated from blocks of pixels.
