---
summary: Solve the whole field of a scan whose axis is off the middle
status: stands
release: 0.1.0
---

# A full turn with the axis near the detector's edge

## The problem

Each view holds one side of the sample. The released solver wrote only the detector's width, 256 of
450 measured columns, and that was smeared: contrast 0.7 against 0.93 for a centred scan. It filled
the unmeasured side from the coarse solve, so half of all views told each voxel that it has no detail.

## Options

Balls over a field of 214 columns, seen by 128 with the axis at 20.3, 20 slices, 20,000 photons a
pixel. Error in the field and seconds on 4 shared cores (`python -m experiments.solver.offset_scans`). The
centred scan has a detector of the whole width, and so twice the dose on most of the sample.

| Scan | Centred | Coarse fill | Weights on the data | Shares in the misfit |
|---|---|---|---|---|
| Untilted, 360 views | 0.054, 0.8 s | 0.348, 1.5 s | 0.060, 0.9 s | the same as weights |
| Untilted, 361 views | 0.051, 0.9 s | 0.349, 1.2 s | 0.066, 1.1 s | 0.060, 3.1 s |
| 25° | 0.055, 1.7 s | 0.320, 2.4 s | 0.413, 1.9 s | 0.065, 8.1 s |
| 25°, sample twice the field | 0.056, 4.2 s | 0.327, 4.3 s | 0.390, 2.8 s | 0.066, 17.1 s |

- **Weights on the data** is the usual remedy in tomography: a smooth ramp from 0 to 2 across the
  overlap. It keeps the convolution. Under a tilt it is worse than no remedy, because the opposite
  view is no mirror image: the two views that hold a frequency are not half a turn apart.
- **Shares in the misfit** puts the same ramp into the objective. A factor for each column commutes
  with the transform along rows, so planes stay independent, and the cache, the saves and the
  exchange don't change. The plane's operator is no convolution any more. At 1024 columns and 1024
  views it takes 122 ms against 16 ms.
- **Filling the missing side again from the fine volume** was our first plan, and was not built. It
  changes the data term, which is saved once, and needs several rounds.

We use shares, except untilted with every view's opposite present, where weights give the same volume.

## What remains

- Under a tilt the job takes four to five times as long as a centred scan of the same field.
- At 45° the error was 0.100 against 0.072 (other balls, same sizes). Some frequencies of the outer
  voxels are in no measured view, and the share of those grows with the tilt.
  Flat shares (below) do not help: 0.169 against 0.171, where the centred scan had 0.122.
  Part of it was noise: the TV weight ignored that a column which counts twice brings twice its noise.
  Allowing for that took a third sample from 0.104 to 0.100 (centred: 0.078). Twice the iterations gave
  as much, at twice the time. The two samples above were not measured again.

## An axis nearer the middle

The output widens only when the axis is in the outer 30% of the detector, since programs rely on the
documented width. We had guessed that the coarse fill would do for the rest. It blurs the rim. Error in
the outer 28% of the radius, for balls wider than the field, 96 columns, 180 views, 25° (centred: 0.063):

| Axis off the middle | Coarse fill | Shares that rise across the overlap | Shares of 1, with short ramps |
|---|---|---|---|
| 1.3% | 0.063 | 0.069 | 0.061 |
| 3.3% | 0.072 | 0.069 | 0.062 |
| 5.4% | 0.082 | 0.068 | 0.062 |
| 9.6% | 0.103 | 0.069 | 0.063 |
| 15.8% | 0.129 | 0.071 | 0.067 |

Unequal shares waste dose, so the ramps are an eighth of the detector wide. The fill was three to seven
times as fast in these runs.

## A few percent off the middle

Most real scans are here, so they must keep the convolution. At 96 columns the coarse fill stays within
1.3 times the centred error up to 8%, and we nearly just moved the limit. But the coarse solve doesn't
grow with the scan, so larger scans are blurred sooner. Error in the written circle at 25°
(`python -m experiments.solver.off_centre_axes`; seconds on busy shared cores):

| Columns | Offset | Centred | Coarse fill | Refill | Shares |
|---|---|---|---|---|---|
| 96 | 10% | 0.063 | 0.083 | 0.067 | 0.063 |
| 192 | 6% | 0.060 | 0.094, 6.2 s | 0.064, 9.8 s | 0.057, 59 s |
| 384 | 3% | 0.058 | 0.079, 33 s | | |
| 384 | 5% | 0.058 | 0.100, 33 s | | |
| 384 | 8% | 0.058 | | 0.071, 55 s | |

The refill solves for 20 iterations, and exchanges the coarse fill beside the detector for that volume's
shadow. It happens before the first save, so the data term is still saved once. It is used from 1.5%,
and shares from 8% under a tilt. Two ways that need no extra volume did worse at 192 columns and 6%:
doubling the detail that only one side sees (0.083), and adding only the rough shadow's fine detail (0.073).

## A turn that falls short

Beyond the nearer edge each ray is measured once, so a gap in the turn is a missing wedge there. Error over
that of the whole turn, for balls seen by 72 columns in 138 views:

| Axis from the edge | Tilt | 52° lost | 63° | 70° | 81° to 86° | 117° |
|---|---|---|---|---|---|---|
| 4% | 0° | 1.14 | 1.22 | 1.28 | | |
| 9% | 0° | 1.13 | 1.21 | 1.28 | 1.37 | 2.10 |
| 27% | 0° | | 1.15 | | 1.29 | 1.63 |
| 35% | 0° | | 1.08 | | 1.15 | 1.26 |
| 9% | 8° | | 1.13 | | 1.27 | |
| 4% | 20° | | 1.10 | | 1.21 | |
| 8% | 35° | | | | 1.15 | 1.37 |

Nothing can mend that. With the axis in the outer 30% and the sample cut there, a gap over 65° stops the
job, or over 80° from a tilt of 8°. So does a half turn, which had 2.2 to 2.8 times a centred one's error with the
axis at 27%. The limits come from these samples alone.

## Finding an axis at the edge

Untilted, an axis found 0.14 columns off gave 1.44 times the error, and one 3 columns from the edge was not
found. The spectra's window fades out the few shared columns, and pulls the axis inwards. Opposite views
are now compared column by column there, with no window: within 0.02 columns on 28 scans with the axis 1.4
to 13 columns from the edge. Under a tilt the pull remains, at 0.02 to 0.16 columns. It cost 3% at 12,000
photons a pixel and 8% at 300.
