---
summary: The default weights of the misfit and of TV
status: stands
release: 0.1.0
---

# The default data weighting and TV weight

## The problem

Weighting the misfit by a power of the ramp filter makes FISTA converge sooner but leaves less to
reuse: about 60% hits against 71% when this was decided. And one TV weight has to suit scans of any
scale and dose. Both were chosen with `benchmarks/solver_defaults.py`.

## Measuring error

Distance from the truth was a poor guide. Under a tilt it is mostly the missing cone, and on tissue it
*rises* with iterations, because TV would rather smear a slab in depth than keep its faces. Removing
each slice's mean was not enough: a slow bowl swung that error from 0.29 to 0.42 between iterations
20 and 40. We use three numbers: the whole error, the error with slow shading removed (detail), and
the contrast that faint spheres keep. Without the third, more TV nearly always wins.

## Weighting

| Power | 128²: iterations to within 5% of the best | 256²: detail after 80 | 512²: detail after 80 | Sum of the measured tooth's slice (289.4) |
|---|---|---|---|---|
| 0 | 66 | 0.288 | 0.259 | 289.7 |
| 0.25 | 44 | 0.266 | 0.220 | |
| **0.5** | 36 | 0.255 | 0.189 | 292.8 |
| 0.75 | 40 | 0.258 | 0.183 | |
| 1 | 64 | | | 306.0 |

The columns average different sets of scans, and the tooth had a weaker TV; compare within them.
Plain least squares falls further
behind as scans grow. At 128² it needs 1.8 times the iterations, and its extra hits save at most a
factor of 1.4 (40% of planes missed against 29%), so 0.5 is the shorter wait.

We expected the full ramp to be best, as it is nearly the inverse. It is not: it all but ignores the
lowest frequencies, so mass drifts (6% on the tooth) and faint features fade (58% kept against 70%).

## TV weight

The first scale was a fixed share of the sample's density. The best weight in fact tracks the noise:
from 300 to a million photons the noise changes thirty-fold, and the best multiple of it stays within
a factor of about two. So the weight is a multiple of the standard deviation of the data term, from
second differences in 16 projections, with a floor of 0.5% of the peak for what voxels cannot model.

| Multiple | Detail, 18 scans at 128² | At 300 photons | Faint contrast kept |
|---|---|---|---|
| 0.2 | 0.239 | 1.04 | 85% |
| **0.4** | 0.198 | 0.62 | 70% |
| 0.6 | 0.181 | 0.40 | 54% |
| 0.8 | 0.179 | 0.35 | 43% |

Error alone would pick 0.7, which erases half the contrast of faint features. A user can see noise
and raise the weight, but cannot see what has been erased. At 512², where the features span more
voxels, 0.4 keeps 96%.

Noise that neighbouring pixels share, as after phase retrieval, reads too low and gets too little TV.
We had no such scan to try.
