---
summary: A region is solved inside one job, after a coarse solve whose voxels are at most three fine ones wide
status: stands
release: 0.4.0
---

# Solving a region

Cropping the frames by hand left a region 24% from the whole volume, since every ray through it also crosses the rest of the sample.
The aim was 5% for a sixteenth of the area, in a quarter of the time. Distances below are relative L2 from the whole 80-iteration volume.

## How coarse the exterior may be

A prototype subtracted the exterior in the data term, on 512-column scans at 20°, with a rim of 16 voxels.

| Exterior | Chip | Wide board | Particles |
|---|---|---|---|
| Voxels 4 times as large | 8.7% | 5.3% | 3.6% |
| The same, with a rim of 40 | 5.7% | 3.9% | 2.7% |
| The same, with a quarter of the TV | 8.9% | 5.9% | 4.1% |
| The same, plus the backprojected residual | 4.0% | 3.6% | 2.8% |
| 3 times | 4.6% | 3.3% | 2.8% |
| 2 times | 3.3% | 3.0% | 2.6% |

With the whole solve's own exterior, 256-column scans were still 1 to 3% off: 80 iterations don't converge in the missing cone, and a small grid takes another path there.
The first guess, a factor of 4, leaves ripples along the cone's edge. The backprojected residual removes them, but needs a pass over the whole fine grid.
So the factor is 2 up to 512 columns and 3 from 768, where the coarse solve takes about a third of the region's time. It is adjusted so that both slabs have the same faces.

## Where a coarse exterior fails

- **Untilted.** Wide particles were 15% off with a factor of 2, and 14% with a rim of 64: fine detail outside casts streaks across the region. Adding 0.3 or 0.6 of the
  backprojected residual gave 7% and 13%. Twelve fine iterations after the coarse solve gave 2.9%, and 20 from zero 2.8%. The last needs no new code, so it was taken.
  With 81 views of 512 columns it gave 7 to 9%, and over 150° 5.6%. Those are solved whole.
- **Small tilts.** At 5° a factor of 2 gave 4.5 to 6%, and 20 fine iterations 8 to 13%, since the cone fills slowly. They are solved whole. 10° gave 3%.
- **Few views.** What counts is a ray's sideways path in the slab over the number of views. Chips were 3.7% off at 0.7, 5.5% at 1.1, 7% at 1.4 and 8.4% at 1.9.
  A doubled rim gave 5.1% at 1.1 for a fifth more time, and a fourfold one 5.4% at 1.4. So the rim doubles from 0.85, and from 1.15 the whole is solved.
- **A wide sample's corners** are 10 to 14% off. Fading the residual beyond the detector, as the whole solve's margin does, gave only 9.3% for 10.2%, and was dropped.
  The difference is mostly the whole solve's own error: there the region is the closer to the truth.
- **Other weights.** At 0.3, tilted regions were 4 to 7% off, and at 4 from 2.5 to 12%. A coarse solve at each weight, in place of one at the median, gained at most 1.7 points on those,
  and 3 on an untilted one.
- **`--slices all` on a wide board** was 10% off, mostly in the slices' levels, which such a scan doesn't measure. The region was the closer to the truth.

## The two targets that are missed

**5% at a wide sample's edges.** On a wide chip of 512 columns, with the distance from the truth in brackets:

| | At the edge | Corner |
|---|---|---|
| The whole volume | (31%) | (55%) |
| The region | 7.7% (30%) | 14.2% (51%) |
| With a rim of 64 | 7.8% (29%) | 14.3% (51%) |
| With an exterior of fine voxels, which costs a whole solve | 11.1% (33%) | 14.7% (52%) |

So no better exterior or rim helps. Many views miss these voxels. The whole solve fills those rays from the margin's very coarse solve, which leaves arcs and faded tracks.
The region fills them from its first solve, and its tracks are brighter and its arcs weaker. To come within 5% it would have to copy the whole solve's artefacts.

**A quarter of the time.** For a sixteenth of a 1024²×256 chip on 3 nodes, one run each, the whole took 245 CPU seconds, the region 64 (0.26), and a region
of one iteration 31. So half of a region's work is starting, screening, examining, and passing twice over every frame. On 32 cores the ratio is 0.4.
The largest part is the coarse solve, a third, so it was cut short, on scans of 512 columns:

| Coarse iterations | Chip | Particles | Wide board | Wide chip |
|---|---|---|---|---|
| 80 | 3.6% | 2.9% | 2.6% | 2.6% |
| 40 | 3.7% | 5.0% | 9.7% | 4.6% |
| 25 | 5.6% | 8.7% | 14.8% | 6.6% |

Forty would save about a tenth of the time, and break the 5%, as coarser voxels do. Keeping each frame's window from the first pass would spare the second reading,
which is at most 8% of the time. That was not built, for lack of time. Both together would still leave over 0.3.

## One job, not two

A binned job whose volume a second job reads would need no second engine. But it would screen and examine twice, might settle on two axes, and would leave a file and a second identity to
resume. In one job the coarse solve is part of making the data term, so saves and recovery need to know nothing of it.

Each view's window is cut at whole pixels. Shifting the rest by Fourier transforms took 4.8 ms a frame, as much as all other work on it; it is now a phase on the spectrum that is made anyway.

A backprojection is cropped from the whole. Its ramp filter needs whole rows, and it is then exact.
