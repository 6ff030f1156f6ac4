# The step size without running the operator

## The problem

FISTA's step is one over the norm of the normal operator. Power iteration needs ten or more whole
iterations, an eighth of the job. An estimate below 3/4 of the norm diverges; one that is too large
slows the solve as its square root.

## Options

| Option | Cost | Trouble |
|---|---|---|
| Power iteration on the whole operator | 10 or more iterations | too slow |
| The norm of plane 0 alone (not built) | a kernel and 10 convolutions | blind to the slab's thickness, so far too large for thin ones |
| Power iteration on a coarse grid | 5 to 15 ms | right for plain least squares, **too small** with a weighted misfit |
| **The coarse grid, a window on thin slabs, and a count of overlapping beams** | 5 to 15 ms | partly fitted |

## What went wrong

We assumed that the smoothest volume is always the most amplified. That holds for plain least
squares. Weighting the misfit lowers exactly those frequencies, and three other kinds of volume take
over. Each was found by comparing with power iteration, never by a failed reconstruction:

- With few or bunched angles, a ripple along one beam.
- In a thin slab, waves about as long as a beam's path through it. They are too short for a coarse
  grid of the whole slab, so a second one covers a window of it.
- Under a tilt, the Fourier planes of any two angles cross at high frequencies, and a folded detector
  pixel holds two beams. Ignoring this gave estimates as low as 0.26 of the norm, with 7 angles.

## Result

`python experiments/step_size.py` covers 50 geometries. The estimate over the norm:

| Weighting | 0 | 0.25 | 0.5 (default) | 0.75 | 1 |
|---|---|---|---|---|---|
| Least | 1.03 | 0.91 | 0.85 | 1.10 | 1.14 |
| Median | 1.04 | 1.04 | 1.07 | 1.53 | 1.93 |
| Most | 1.56 | 2.46 | 2.44 | 3.06 | 3.69 |

On full turns of 128 or 256 angles at tilts up to 45° and the default weighting it is 0.96 to 1.16.
The large ratios are scans of very few angles or at 70°, which converge more slowly than they could.

The constants were fitted on 1,800 random geometries: 1 to 540 angles, arcs of 30° to 720°, tilts to
80°, slabs down to one slice. Twice a fresh batch of 600 held one case just under 0.75, and the
margin for its kind was widened. On the last 800 (`step_size.py 2000 2800`) the least ratio was 0.80.
This is an estimate with a margin, not a proof.
