---
summary: A solver that declares its step gets results that serve up to four calls, under limits on the largest change of any one value
status: stands
release: 0.6.0
---

# Planned lives

## The problem

A model's study ran a chunked NUFFT laminography solver on four MPI ranks through 0.5.0. It got 0 to 1% of hits, at 0.90 to 1.01 times the speed.
[The cap under `detail=`](be-told-the-detail.md) is on an error's norm, so large inputs got none.

The model's prototype was told the step and the momentum. Each location's gain set a life of 1 to 4 calls, neighbours took turns, and a miss transformed the input expected in the middle of its life.
It had 64% of hits and ran 2.1 times as fast, but changed faint features in a part 100 times lighter by up to 240%. It also found that `recon`'s repayment lets a FISTA diverge at its full step.

## What limits the hits

The prototype's worst cube of 4³ voxels moved by 1.4% of a contrast of 0.003, which suggested that `detail=1e-3` was within reach. That was the first wrong guess: the cubes lay at quiet spots.
These are its FISTA with TV and a floor, on a chip of 128²×32 with densities of 0.3 to 1. Each row is one change.

| Scheme | Hits | Drift | Worst voxel | Worst mean of 3³ |
|---|---|---|---|---|
| Aim at the middle of the life | 62% | 0.039% | 1.5e-3 | 4.5e-4 |
| Also by the path's curvature | 62% | 0.037% | 1.5e-3 | 6.6e-4 |
| Half of the errors fed back | 62% | 0.040% | 2.2e-3 | 5.0e-4 |
| Hits on a line through two results | 62% | 0.058% | 3.6e-3 | 4.5e-4 |
| **A lead shorter by (L² − 1) / 4t** | 62% | 0.036% | 1.3e-3 | 3.0e-4 |
| No life before call 24 | 45% | 0.035% | 1.5e-3 | 3.7e-4 |
| Lives of two | 45% | 0.017% | 7.9e-4 | 3.0e-4 |
| Lives of two, with `recon`'s ledger | 45% | 0.005% | 4.9e-4 | 1.0e-4 |
| The same in calls 24 to 56 | 19% | 0.003% | 4.2e-4 | 6.1e-5 |
| No hits, but noise of 1e-6 on every result | 0 | 0.005% | 2.0e-4 | 1.6e-5 |

At 256² the worst voxel moved by 3.3e-3, and beside beads by 1.2e-2. A detail of 1e-3 allows 1e-4, which even the last row exceeds: momentum carries any kick on for about half as long as it has run, and the prior's switches keep it.
So no scheme that we know gives this FISTA hits at that detail. The shorter lead was kept, since it is free. It also took ADMM's worst voxel from 2.8e-4 to 1.2e-4.
The ledger was not: it needs two more arrays, and arithmetic at each hit. So `recon` and `linear` share the keys, their differences and the tolerance, but not the rule.

## The rule

Norms can't keep a detail in a large input. So each miss measures the largest change of any one value of its result, and of its input. [The limits](../../../docs/tolerance.md#planned-lives) are on those.
The sweep is `benchmarks/reuse/planned.py`. Of its first 900 solves, 138 FISTAs had a value that moved by over 1.5% of the detail:

| Change, by itself | Hits | Over 10% | The worst twentieth |
|---|---|---|---|
| Results change by 1% of the detail in call 40, and up to 10% before | 34% | 22 | 25% |
| At most 2% before | 32% | 19 | 18% |
| Inputs move by at most 3 details in a step | 31% | 14 | 17% |
| By one | 25% | 10 | 13% |
| By 0.3, and 2% before | 15% | 4 | 6% |
| By one, and 1% before | 24% | 8 | 10% |

Remembering the last peak, a stricter limit on stiffness and a stricter one on ringing each changed the tail by under 15%.
What remained had few locations, whose errors no neighbour offsets. Adding 9 to the spread took the worst of 489 FISTAs from 33% to 7.5%. The share then went to 0.7%.

A lone mode is stable up to gains of 0.39, 0.21 and 0.14 for lives of 2, 3 and 4. The prototype's limits were within 11% of that, and ours are a tenth lower.

At first a bend of 60% also ended a life. But a life that is cut short leaves its errors uncancelled: aimed misses without a single hit moved a voxel by 7% of the detail. Now only a break does.

The tail is not gone. In about one FISTA of 300, a single value that rests on a bound, beside a slice a hundred times as dense, moves by 14 to 24% of the detail.
A feature of that contrast lifts it off the bound, and then moved by 2%.

## False declarations

The first estimate fitted the inputs' third difference to the results' last two changes, in every call. On a smooth path those two are nearly equal, and it overstated the step in 177 of 340 true FISTAs.
Fitting only the calls after a life's end does not: the factors are −1.8 and +1.1 steps with momentum, and −1.0 and +1.0 without.
That evidence needs hits, and a hidden momentum can do harm in the first two lives. So a solver without momentum gets only three times the limit of one with it, until it has shown that it has none.

## Moving chunks

A chunk's note holds its plan, four keys and its two entries, and goes to the index after each call, in one request for each shard. The entries themselves are not published.
A note is sent and waited for, since a request that is only posted may stay half written until the client's next call.
