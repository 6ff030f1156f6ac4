---
summary: A slightly wider grid, with a margin from a coarse solve
status: stands
release: 0.1.0
---

# Wide samples on a grid barely wider than the detector

## The problem

Planes are independent only if the data is the whole shadow of what is in the grid. Real samples are
wider than the detector. A prototype solved on a grid twice the detector's width and filled the
unmeasured margin from a coarse solve; at 1.5 widths its quality fell badly. Work grows as the square
of the grid and the number of planes grows with it, so the factor matters more than any kernel.

## The idea

A narrow grid fails because material outside it is in the data and has nowhere to go. The coarse
solve already knows that material. So besides adding the margin, we take the outside's shadow away
from the measured pixels. What is left of the outside is fine detail, seen from few angles.

## Options

Tissue 2.5 times as wide as a 400-column detector, 100 slices, tilt 20°, on 4 shared cores
(`python -m experiments.solver.margin_options --size 400`):

| Grid | Coarse solve | Detail error | Seconds |
|---|---|---|---|
| 1.125 widths | 32 columns, 49 views, 40 iterations | 0.302 | 13.0 |
| **1.25** | **the same** | **0.296** | **14.9** |
| 1.5 | the same | 0.294 | 24.0 |
| 2 | the same | 0.293 | 51.9 |
| 1.25 | 16 columns | 0.302 | 13.5 |
| 1.25 | 64 columns, 97 views | 0.294 | 22.9 |
| 1.25 | 10 or 200 iterations | 0.296 | 14.2, 15.9 |

At 192 columns the reference that models the true detector has 0.249 in the centre and takes 188 s;
1.25 widths has 0.249 in 3 s; edge padding on 2 widths has 0.488. The reference is too slow for
larger detectors, so binning by more than 6 is checked only against a finer coarse solve, as above.

The coarse problem has a fixed size and costs under a core-second for a slab. We had planned to
spread it over the nodes. Instead one sum gives every node the 49 binned views and each solves alone
on its threads: no exchange in each iteration, and the same answer for any number of nodes.

## What went wrong

All of these showed only without tilt, where a ray crosses the whole sample.

- **Attenuation 42% too low** for a sample just 5% wider than the detector. The coarse solve began
  from a uniform slab three widths across. Cut projections cannot tell a dense narrow sample from a
  light wide one, so it stayed there. Our first measure, correlation with each slice's mean removed,
  could not see this. It now starts from the disc whose shadow best fits the mean view: 1% low.
- **Holding the solve to that disc** (voxels outside moved a hundred times more slowly) was better
  still on discs, and a trap: all our phantoms were discs. On a long strip the detail error went from
  0.123 to 0.265 at 20°, and from 0.13 to 0.84 untilted. The disc is only the start, and a test has a strip.
- **More coarse iterations made things worse** (0.155 to 0.159 on particles). The fit uses the
  little-seen outside to mimic detail that is inside, and we then subtracted real signal. Blurring
  the outside by one cell gave 0.141, against the reference's 0.140.
- 48 views over a full turn are only 24 different ones. The count is odd now.
- With few angles, 1.25 widths stayed 17% above the reference and 2 widths 3%. Under 8° of tilt the
  grid is 2 widths. At 8° the two were equal.

## What remains

The fill has no fine detail, so a voxel that is sometimes out of view is sometimes pulled towards
none. With the axis at a third of the detector the error over the field is 0.19 against the
reference's 0.14. Filling again from the fine volume might close that, at the price of a second data
term and an emptied cache. It was not built.
