---
summary: One dual step of TV an iteration
status: stands
release: 0.1.0
---

# TV and momentum: one dual step, taken on the right volume

## The problem

The first plan was FISTA with two warm-started dual steps for TV. With a strong TV weight the
exact solve never settled: the step between iterations stalled and then grew, the error from the
truth rose, and the cache's hits fell to nothing. It showed first in the reuse study, then in the
search for a default weight.

## The cause

In a flat region the dual is inside its ball, so the map is linear. For one Fourier mode let `c` be
what the dual steps leave of it. The dual remembers `x - v`, so with momentum near 1 and a mode that
the data hardly holds, which laminography has a whole cone of,

    x[k+1] = c (3 x[k] - 3 x[k-1] + x[k-2])

That is three integrators in a row, unstable for every `c` above 1/2. More dual steps only move the
trouble to lower frequencies. It grows until the dual hits its bound, so it scales with the weight.

Taking the dual step on `u - rho x_old` instead of `u` leaves the solution unchanged. It turns the
recurrence into `c (z-1)³ + (1-c) z² (z-rho) = 0`, whose slow modes are stable once `rho` is as large
as the momentum. We call `rho` the anchor. `k/(k+2)` is the value that FISTA's running-mean form suggests.

## Options

`python experiments/solver/tv_schemes.py`, 96²×24, 80 iterations. Each cell is the error from the truth,
then the last relative step.

| Scheme | Chip, default weight | Chip, 10× | Particles, 40× | Chip, plain least squares |
|---|---|---|---|---|
| 2 steps (the design) | 0.225, 8e-4 | 0.319, **7e-2** | 0.573, **3e-1** | 0.227, 2e-3 |
| 8 steps | 0.224, 7e-4 | 0.302, 2e-3 | 0.410, **2e-1** | 0.227, 2e-3 |
| 2 steps, momentum at most 0.8 | 0.225, 3e-4 | 0.301, **1e-2** | 0.474, **2e-1** | **0.267**, 1e-3 |
| 2 steps, anchor = momentum | 0.224, 2e-4 | 0.299, 9e-4 | 0.366, 9e-4 | 0.230, 2e-3 |
| **1 step, anchor = momentum** | 0.224, 3e-4 | 0.295, 2e-3 | 0.354, 3e-3 | 0.230, 2e-3 |
| 1 step, anchor `k/(k+2)` | 0.225, 3e-4 | 0.293, 1e-3 | 0.350, 2e-3 | 0.232, 2e-3 |
| The same, step 1/8 for 1/12 | 0.225, 3e-4 | 0.322, **9e-2** | 0.460, **9e-2** | 0.232, 2e-3 |

With the anchor, one step gives the same images as two, so we take one. It needs a thinner halo and
half the arithmetic. The price is in the objective at absurd weights: after 80 iterations it is 2 to
13% of the TV term above the best scheme's, against 0.1 to 0.3% at the default.

## The pass over memory

| Version | ns a voxel, one busy Zen 4 core |
|---|---|
| Two steps, five loops that the compiler vectorised | 5.9 |
| One step, two loops over explicit vectors | 4.1 |
| The same when the machine was quieter; AVX2 | 2.1; 3.1 |
| With x86's own 16-bit conversions and inverse root; AVX2 | 1.5; 2.0 |

We had assumed that TV waits for memory. It ran no faster in cache than out of it: GCC 12 spends
four instructions on each 16-bit load, and the square root and division were a long chain.

The dual is stored as 16-bit integers, which makes the state 14 bytes a voxel instead of 20. Ten bits
a component would make it 12. We did not build that: the anchor shrinks the dual's increments about
25 times, and they would be lost in rounding.

Threads take tiles in z and sweep along y, so memory is read in long runs. Each tile first copies
the rim that its neighbours will overwrite. That makes the result the same, bit for bit, for any
split over threads and nodes.

Fusing this pass with the gradient step, through a core's cache, gained nothing. Offloaded state does
take one pass for both. See [bytes in memory](../iteration/bytes-in-memory.md).
