---
summary: Estimate the operator's norm, and measure it only when in doubt
status: stands
release: 0.1.0
---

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

`python experiments/solver/step_size.py` covers 50 geometries. The estimate over the norm:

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

## The estimate was not enough

Ten exposures at each of ten angles gave voxels of 10⁵ for a true 0.2, and exit status 0. None of the
1,800 geometries had repeated angles. Widening the margin again would only have waited for the next
kind, so the estimate is now a first guess that the solve checks. The check has to come out the same
with and without the cache, or it would itself be a source of drift.

| Option | Cost on a healthy scan | Why not |
|---|---|---|
| Backtracking on each step's Rayleigh quotient | none | A hit's gradient is wrong by several steps, so cached and exact solves would shorten at different times and by different amounts (not built) |
| Ritz values from the first six iterates | two more passes in each | Those iterations must then be exact, which rules out sending them as differences; a weakly excited pattern is still missed (not built) |
| Always measure the norm | 11 or more exact iterations | 14% of an exact job and more of a cached one |
| **Watch for steps that turn back; then measure, and start again** | one line of each row | A scan that needs it pays for the measurement and the discarded iterations |

The sign is only a trigger. The new step comes from Lanczos iteration on the exact operator from the
data term, and the solve restarts from zero, so the volume doesn't depend on when the sign showed.
The share of the last step that the next one continues was at least +0.05 in every iteration of 35
healthy 96-pixel scans, exact or cached, with TV up to 100 times the default. The trigger is −0.3.

`python -m experiments.solver.step_check` sets the estimate to between 0.3 and 0.8 of the measured norm on six
scans. Exact and cached solves chose the same step in all 60 pairs, with drift of at most 0.21%. They
could differ at the very edge of stability, so the new step is 1.2 over the norm and not 1: that keeps
the two candidates close there.

**Wrong guess:** that every estimate under 3/4 diverges. Non-negativity pins the air, and with it 0.68
was stable on a chip and 0.6 on particles with 12 angles. Those solves are rightly left alone.

## Rounding can hide the sign

Once every miss was a difference of 2 or 3 bits, cached solves of the repeated angles (a norm of 1.66
times the estimate) started again in only 6 of 16 runs, against 16 of 16 before. The others ended 1.7%
from the exact volume. With 8 bits the sign showed as in the exact solve, and with 4 only near the end.
In some runs each step continued 0.9 of the last, so no other trigger would do. We think that the noise
pins more of the air, as non-negativity does by itself.

So the norm is now measured after the first step if the angles come in bunches, and counting a whole
bunch wherever beams cross would raise the estimate by 30%. Of 1,200 random geometries with 2 to 20
exposures at each of 2 to 90 angles, 47 had an estimate under 0.78 of the norm:

| Rise that counts | Measured | Least estimate over the norm, among the rest |
|---|---|---|
| 15% | 722 | 0.77 |
| **30%** | 583 | 0.77 |
| 50% | 436 | 0.67 |
| 100% | 206 | 0.57 |

Raising the estimate itself would have slowed the 500 or so that were sound. No even or random turn
that we tried, of up to 20,000 angles, is measured. The sign remains for kinds that we have not met.
