---
summary: Each location's norm is bounded by a few Lanczos probes before its first life, which costs the FISTA example its gain
status: stands
release: 0.7.0
---

# Measuring the norm

## The problem

[Lives burst](../../bugs/own-solver/hidden-modes-burst-under-lives.md) where the solver's inputs hid the function's strongest modes. A lone mode, whose gain times the step is `g`, grows under these lives:

| Solver | Life of 2, from `g` | 3 | 4 |
|---|---|---|---|
| No momentum | 0.67 | 0.40 | 0.29 |
| FISTA | 0.40 | 0.21 | 0.135 |
| Heavy ball, 0.9 | 0.93 | 0.41 | 0.23 |

At a quarter beyond FISTA's edge, it grows 1.6 times in each life.

## The options

Only the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Bound the norm by the declared step | Any location may then have `g` of 1 or 2, so nothing would ever hit |
| Ritz values from the keys of past misses | It is free, but a lower bound. A mode in one spot hides in the prox's noise until it has done its harm |
| Plan a life after its miss, and end it on a large jump | A mode grows up to 14 times in one life, so the error could reach 12 times the limit. Limits that much lower leave no hits |
| Less lead, which is more stable | A life's errors no longer cancel, and every limit would need new sweeps |
| **Lanczos from a random vector** | Chosen. Its polynomial bounds every eigenvalue, also of a function that is not symmetric |

A bound is too low with a chance of under 1%, and far too low much more seldom. It may use the 14% between the limits and the edges above, which only the measured gain must leave free.
Probing stops once the lower and the upper bound allow the same lives, or after ten calls. A location far from a limit takes three, and one near it seven to ten.

## Paying for it

Probes may lose 2% of the solve's time, plus what hits have saved. The first version measured in the order of the calls. It spent all that on the strongest planes, which can't hit, and both examples had no hits at all.
Now the weakest go first, chosen one call ahead so that this holds for single calls too. On a clock that counts only work, a solve of unknown length then took 0.54 of its exact time, against 0.70 in the order of the calls, and 0.45 without probes.

## What it costs

| `benchmarks/reuse/hidden_modes.py`, 600 solves, every iterate | Off course | Worst drift | Worst value, of the detail | Hits |
|---|---|---|---|---|
| Before | 7 | 1.6% | 10.9% | 24% |
| After | 0 | 0.12% | 0.6% | 16% |

With the step understated three times, none of 1,500 was off course. In `benchmarks/reuse/planned.py`, hits fell by one to three points.

| The examples' operator at 160² | Hits | Probes | Its processor time |
|---|---|---|---|
| FISTA before | 51% | | 0.58 |
| FISTA after | 19% | 8% | 1.02 |
| ISTA before | 59% | | 0.49 |
| ISTA after | 43% | 9% | 0.78 |

We had believed that laminography's planes weaken fast with their frequency. That holds for what a solver sends them. But each has strong modes, probably at the rim of the missing cone, and none has a norm under 0.13.
The example's old lives may have been stable all the same, since its transform along z is oversampled, and a mode of one plane can't be an input by itself. The cache can't know that. The floor on the examples' hits went from 35% to 7%.
