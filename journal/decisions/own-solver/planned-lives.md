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

On 1,600 later solves, features at the worst spots changed by at most 4.7%.

## What it gains

The study's solver at 240²×60, on three ranks and three cores of a busy Xeon, with planes of 8 to 9 ms. Each is one run in turn with no cache. *Steadied* speeds are in units of each solve's own mean transform.

| Solver | Detail | Hits | Raw speed | Steadied | Worst voxel | Its cubes of 0.003 |
|---|---|---|---|---|---|---|
| FISTA | 0.3 | 57% | 1.73 | 1.64 | 1.9e-3 | 1.2% |
| | 0.1 | 47% | 1.68 | 1.47 | 2.3e-3 | 0.8% |
| | 0.03 | 1% | 1.00 | 0.96 | 3e-5 | 0.1% |
| | 0.001 | 0 | 0.92 | 1.00 | 0 | 0 |
| Through a split operator | 0.3 | 57% | 1.23 | 1.45 | 1.8e-3 | 1.3% |
| A fifth of the planes moving | 0.3 | 40% + 16% remote | 1.53 | 1.57 | 2.5e-3 | 2.5% |
| The same over sockets | 0.3 | 41% + 7% | 1.24 | 1.31 | 2.6e-3 | 2.2% |
| ADMM with gradient steps | 0.1 | 60% | 1.76 | 1.66 | 1.3e-4 | 0.2% |
| | 0.03 | 48% | 1.45 | 1.33 | 1e-4 | 0.3% |
| | 0.01 | 28% | 1.13 | 1.03 | 1e-4 | 0.3% |
| A fifth moving | 0.1 | 43% + 20% | 1.36 | 1.79 | 1.6e-4 | 1.2% |
| ADMM with conjugate gradients | 0.1 | 0 | 1.11 | 0.96 | 0 | 0 |

So on this chip the limits have ten to a hundred times more room than they need. That is the price of the sweep's worst cases, where all planes' errors meet beside a bound.
Measuring how far they really meet, across a call's locations, might win some of it back.

| Microseconds of CPU | 64 KB | 512 KB | 4 MB |
|---|---|---|---|
| Key and checksum | 17 | 126 | 1,014 |
| A hit | 90 | 230 | 1,280 |
| A life's last hit, which stores its input | 150 | 410 | 2,500 |
| A miss, beyond its function | 380 | 1,000 | 6,100 |

A life of four at 4 MB thus costs 11 ms, and saves three calls. Results of 2 ms can't gain, and 4 ms breaks even.

Clipping stalls out of the cache's own time let trials of large chunks go on under load. But the function's stalls still counted as work, so 64 clients on three cores spent a third more CPU time for next to no hits. Now only a location's schedule ignores them.

## False declarations

The first estimate fitted the inputs' third difference to the results' last two changes, in every call. On a smooth path those two are nearly equal, and it overstated the step in 177 of 340 true FISTAs.
Fitting only the calls after a life's end does not: the factors are −1.8 and +1.1 steps with momentum, and −1.0 and +1.0 without.
That evidence needs hits, and a hidden momentum can do harm in the first two lives. So a solver without momentum gets only three times the limit of one with it, until it has shown that it has none.

## Moving chunks

A chunk's note holds its plan, four keys and its two entries, and goes to the index after each call, in one request for each shard. The entries themselves are not published.
A note is sent and waited for, since a request that is only posted may stay half written until the client's next call.

## Momentum gets no lives

[Lives under momentum](lives-under-momentum.md) has since replaced this, and the error for a false step.

The FISTA figures above, and the first section on false declarations, are of the first rule. An independent fuzzer then found four faults in it:

| Solver | What happened |
|---|---|
| FISTA with TV by a few warm-started dual steps | Drift over 1% in 60 of 100, at worst 97%. The exact solver doesn't settle either |
| Heavy ball, truly declared | Drift of up to 3.5%, and a feature 29% off |
| FISTA with L1, declared without momentum | A feature 40% off |
| ISTA, ADMM and primal-dual on coupled planes | 3% ended in the false error "its solver has momentum" |

The first idea was to refuse lives unless the whole solve's path is smooth and settling. But one FISTA's steps fell twentyfold in 20 calls, with bends of 4 to 13% of a step, and only then began to ring.
Its early hits were amplified to 2%. Nothing in the path before a hit tells it from a sound one.

| Rule, on the 91 solves that had gone off course | Worst drift | The example's hits |
|---|---|---|
| No lives before call 8, or ever after a step has grown or bent by 30% | 2.0% | Not run |
| The same with call 16 and 15% | 0 | None |
| **No lives with momentum** | 0 | None |

The strict rule kept nothing, and had no argument for it. So `momentum=True` now gives exact results, and the examples solve by ISTA, with 59% of hits at 2.0 times the speed.
That is against ISTA without the cache: FISTA needs fewer iterations for the same answer.

### Disproving momentum before any hit

A gradient step `s` bends the path by `−s J`, where `J` is the result's change. Two tests of that, on 60 and 234 FISTAs that hid their momentum:

| Test | FISTAs that pass | Others that pass |
|---|---|---|
| Five steps are at most a fifth longer than a gradient step's | Over a quarter | Half of ADMMs |
| The rest of the bend holds at most 0.08 of the last bend, in eight calls | 6% | 95% of ISTAs, 98% of ADMMs, 71% of primal-duals |
| **At most 0.15** | 8% | 99%, 98%, 78% |

Most FISTAs that pass are too stiff or ring too much to hit. An understated step adds to the same fit, so it too gets no hits, except in ADMM, whose outer steps offset it.
The examples' own step was understated by a tenth, and now includes their transforms' scale.
Stiff locations are followed through those calls. Without them the example's fit was 0.37 and not −0.01, since they bend the other planes' paths. A client that holds only weak planes has the same bias, and loses its hits: the example with moving planes has 17 to 45%.
Judging only the last five calls would save most of those, but passes 22 hidden FISTAs and not 18. Sharing the fit between clients is untried.

Momentum that shows later ends the hits without an error. The error for a false step needs four calls' evidence: from one, it refused 2 of 184 true ADMMs.
Less will do where a limit was exceeded eightfold, since short ADMMs with a step a hundred times too small were otherwise silently 13 to 19% off.
The false alarms had also held back some ADMMs, of which one then changed a feature by 10.5%. So the share of the detail went from 12% to 6%, which made that 4.0% and cost it five points of hits.

On fresh seeds, 1,000 true ISTAs, ADMMs and primal-duals had no error, and features within 6.5%. Of 1,000 solves that hid their momentum, 7 had over 2% of hits, and features were within 6.5%.
An ADMM with a step ten times too small still changed a feature by 13% without an error, in 1 of 300. At a hundred times, a value moved by 38% of the detail.
