---
summary: Ranks whose hits don't shorten their iterations hit on a common beat, and dear trials need more evidence
status: stands
release: 0.4.0
---
# Losses in lockstep

## Ranks with one chunk each

Each of four ranks hit in 30% of its iterations, and believed that it gained. But they seldom hit together, so the job ran at 0.80 to 0.94 of the uncached speed.

A rank can see that alone: an iteration with a hit is no shorter than one without. It then hits only in every third iteration, as do the others. On the chip, the gates refuse about half of the calls that follow one miss,
and hardly any that follow two. If iterations still don't shorten, a hit counts only for what it really saves, and the cache steps aside. This needs no message, so it works with private caches.

| Four ranks, three runs in turn on a noisy machine | Before | After |
|---|---|---|
| A transform of about 8 ms | 0.80, 0.88, 0.94 | 0.93, 1.01, 1.02 |
| Of about 30 ms | 1.03, 1.07, 1.08 | 1.12, 1.27, 1.27 |

## Dear trials

Where a miss costs more than computing, trying all locations doubles an iteration. One lucky hit could start that, at each client in another iteration, and a simulated job of eight took up to 1.06 times as long.

| Rule for such trials | That job, on eight seeds | Hits on 4 MB results of 2 ms |
|---|---|---|
| Before | 0.97–1.06 | 68–72%, and once none |
| Never | 0.97–0.99 | 61–68% |
| Twice the evidence | 0.97–0.99 | 53–69% |
| **They must repay five times what trials have really lost** | 0.97–0.99 | 73% |

A trial of a large result starts with two cheap calls, so four times the usual miss overstated it. The last row also lets trials go on once a chunk is seen to drift along a line. The first stores
had overdrawn the budget one call before the first hit. The price is a slower start where dear trials do pay: the simulated job of 80 iterations went from 0.89 to 0.92.

## Rests of over 32 iterations stay

A single call could tell a resting location's mean step, but not whether it moves smoothly: after 32 iterations, one that jumps about looks as slow as one that drifts. A trial needs four calls,
and [one every 32 iterations](../../bugs/own-solver/rests-outlast-32-iterations.md) would cost every solve without hits 2.5%.

**Tests.** `tests/cache/test_lockstep.py` and `test_stepping_aside.py`.
