---
summary: A gap's two refills are made during one rough solve of 20 iterations, after a coarse solve of half the views
status: stands
release: 0.4.0
---

# What a detector's gap costs

A gap of 2% of the columns made a job of 512²×128 take 14 to 16 s in place of 6 to 11, on 32 cores. Its coarse solve took 5.4 s of that. On four cores, the two
rough solves with their refills took 10.7 s, beside 13.9 s for the job's own 80 iterations: the first iterations of a solve get few hits.

## The coarse projector

The timing machine has only AVX2, and GCC sums a vector of 16 floats through memory there. Milliseconds for 12 views, forward and back:

| Code | AVX-512 | AVX2 | SSE |
|---|---|---|---|
| Vectors of 16 | 7.1 | 51.3 | Not run |
| Loops over the lanes, left to the compiler | 13.0 | 15.0 | 11.4 |
| **Two vectors of 8** | 8.3 | 5.6 | 39.3 |

The examination's and the trials' loops use such vectors too, but keep no sum in one, and lost at most a third.

## The refills

The distance from the volume of the same scan without a gap, in percent. Scans are 256 pixels wide, and the balls 160. The gaps are 2% of the columns,
3% on the axis, 7% of the columns, and 4% of the rows.

| Rough iterations | Balls | Tissue | Chip | Wide board |
|---|---|---|---|---|
| 20, and 20 from zero (before) | 0.62, 1.73, 1.51, 0.94 | 0.76, 1.75, 2.36, 1.52 | 1.14, 3.15, 2.90, 3.76 | 1.31, 2.30, 3.48, 2.51 |
| 20, one refill | 0.77, 1.92, 2.10, 1.17 | 0.71, 1.59, 2.22, 1.47 | | |
| The same, with 1.6 times its change | 0.75, 1.78, 1.52, 1.00 | 1.04, 2.36, 3.39, 1.84 | | |
| 10, and 10 from zero | 0.65, 1.75, 1.53, 0.96 | 0.98, 2.21, 3.24, 1.78 | | |
| 10, and 10 more | 0.62, 1.72, 1.46, 0.93 | 0.77, 1.74, 2.38, 1.58 | 1.13, 3.09, 2.88, 3.74 | 1.31, 2.27, 3.44, 2.51 |
| **The same, and 47 coarse views for 95** | | 0.77, 1.74, 2.39, 1.58 | 1.14, 3.22, 2.94, 3.73 | 1.31, 2.32, 3.47, 2.53 |
| Also 30 coarse iterations for 60 | 0.62, 1.71, 1.51, 0.95 | 0.78, 1.78, 2.39, 1.61 | 1.17, 3.58, 3.21, 3.86 | 1.32, 2.54, 3.63, 2.71 |

The balls need two refills, and the tissue 20 iterations. Going on from the first refill, with its momentum, gives both. We had expected one refill that
overshoots to stand in for two, but it harms the tissue. In the chosen row, the error from the true volume is within 0.2% of what it was.
Starved rays share these refills. For solder balls under `--ray-weights`, the error went from 0.7375 to 0.7373.

An offset scan's margin is refilled at the end of the same solve, so such a scan with a gap takes 20 rough iterations in place of 60.

On 32 quiet cores the job now takes 8.84, 8.61 and 8.41 s, against 5.79, 5.75 and 5.39 s without the gap. Its coarse solve takes 0.9 s.

## Not built

| Option | Why not |
|---|---|
| Sharing the coarse solve among the nodes | By count, a sum of 2.4 MB that doesn't depend on their number takes longer than a step now does |
| Starting the job from the rough volume | It would save time only by counting those iterations among the user's, and a restart would have to make that volume again |
