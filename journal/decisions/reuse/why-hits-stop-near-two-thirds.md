---
summary: The solver's stability limits hits, so don't chase more
status: stands
release: 0.1.0
---

# Why hits stop near two thirds

## The problem

A fourfold gain needs over 80% hits. The first three gates gave 46 to 48% on tilted scans at the
default weighting, with a drift of 0.02%. That looked like fifty times more error to spend.

## What limits it

Not the keys, and not the drift limit: the solver's stability. FISTA is a mass on springs, with a
mode of stiffness λ (the eigenvalue over the largest) for every eigenvector. A gradient that is
held for `k` iterations makes stiff modes grow. Iterating one mode alone for 70 iterations:

| Iterations between refreshes | 2 | 3 | 4 | 5 | 6 | 8 |
|---|---|---|---|---|---|---|
| Largest λ that grows less than threefold | 0.68 | 0.44 | 0.25 | 0.14 | 0.10 | 0.07 |

At the default weighting, the gains measured on a 96-pixel chip were 0.26 to 0.64 in every plane. So
a plane needs a refresh every two or three iterations. Growth is exponential, so ten times more
allowed error buys only a few points. Plain least squares does better because its spectrum falls
faster. Untilted scans do worse (about 36%); we think because each slice is then a plane by itself,
with every stiff mode in it.

## Options

Drift on a fixed schedule, chip, 96 pixels, default weighting (`python -m experiments.iteration.reuse_schemes`):

| Scheme | 67% hits | 75% | 80% |
|---|---|---|---|
| Keep the last result | diverges | diverges | diverges |
| Blend two | diverges | diverges | diverges |
| Blend two, neighbouring planes staggered | 2.3% | 39% | diverges |
| Blend four, staggered | 0.16% | 1.9% | 12% |
| Blend two, staggered, each miss paying back the hits' errors (as SAGA does) | 17% | 85% | diverges |
| Last result, staggered, lowest quarter of frequencies exact | 0.06% | 12% | diverges |
| The same, lowest half exact | 0.02% | 0.14% | 2.2% |

Hit rates here leave out eight exact iterations at the start. Under the gates, in a throwaway
prototype with an earlier TV step:

| Change | Hits | Remark |
|---|---|---|
| Four entries, not two | +1 to +5 points | each entry is another read of the plane; eight add nothing more on tilted scans |
| Feeding each residual into the next fit | −4 to 0 | |
| The same, and correcting at misses | −2 to 0 | a third less drift with tight gates, more with loose ones |
| Holding back a miss whose neighbour also misses | +1 to +4 | two to four times the drift: the same as looser gates |
| Caching `N − μI` and applying `μI` exactly | up to +16 | 1.4 to 3.6% drift: it drags on the missing cone, where the solve is moving |
| Exact iterations at the end | −3 to −4 | halves large drifts, hardly changes small ones |
| Computing a miss at a point further ahead | not built | in the one-mode model it lowers the stable λ for `k` ≤ 3 |

## Decision

None of these. Only the exact low band moves the limit, and it was given free. A half-band solve is
a quarter of a plane's work, so 75% hits would cost as much as 50%. A quarter band gives what the
gates give already. Deeper blends cost more than they save (`hits-left-in-place.md`).

**The aim of 80% is missed:** tilted scans get 59 to 72% by default and 65 to 78% with plain least
squares. Gates of 8 and 3 give 6 to 9 more points, and break the drift limits with plain least
squares.

## Wrong guesses

- That linear extrapolation would beat keeping the last result by far. It follows the smooth motion
  better but excites stiff modes more, and gains 0 to 6 points on most scans.
- That error feedback would cure the delay. It removes the mean error, and stability was the limit.
- Our first tuning was against a solver that itself oscillated under strong TV, where any change
  gave 0.2 to 0.6% drift. The straightness measure showed it (`tv-and-momentum.md`).
