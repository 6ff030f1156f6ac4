---
summary: Inputs that repeat within an iteration skip the gates and have their own account, and trials go to the longest waiting
status: stands
release: 0.4.0
---

# Exact repeats, and whose turn it is

## The problem

On the skewed load with results up to 4 MB, `wrap` hit 43% of calls and still ran at 0.92 of the uncached speed. In a profile a miss cost 1.1 ms more than its 2 ms of computing:
0.3 for the gates, 0.23 to find and fit a blend, 0.2 to examine the result and 0.17 to store it. Nearly all hits were of identical inputs within one iteration, which need no gates.
They also passed for proof that trials pay, so locations that are called once stayed on trial and lost what the others had gained.

## What was tried

Four clients, 600 calls each, 12 iterations, private caches; single runs on a busy machine, so rough.

| Change | Result |
|---|---|
| Repeats no longer prove that all trials pay | 15.5 s. In a simulation, 1.10–1.18 times the uncached speed became 1.16–1.20 |
| End dear probes after 8 calls, not 16 | 1% in that simulation. Dropped |
| Give trials to the most often called first | A lockstep test went from 1.030 to 1.046. Dropped |
| **Repeating locations skip the gates** | 13.4 s |
| **Also forget the first iteration's proof** | 14.2 s, but 13.2 of CPU against 13.3; through a cluster, 12.7 s from 13.3 |

To the gates such a call has bypassed the cache, and it is made only where a bypass is allowed. Its result is exact. It is not audited, so after a bad audit first calls stop hitting.

With 32 clients on 32 cores the gain is far smaller than with four, about 1.1. Memory bandwidth and the wait for the slowest are the suspects; we did not separate them.

## Locations that never found their hits

Trials went to whichever locations came first in the cycle, so the last could wait for ever. They now go to those that have waited longest.
A lone trial may also use what the rest of the solve will earn, which finds the hits of one location whose lookups cost a fifth of its computing.
At first the overdraft rule cut those trials short after one call, so that they cost time and could never hit.

Still open: at that cost a turn comes only every 126 iterations, since one in 32 would lose 2.5%. And clients whose dear trials fall in different iterations can cost a lockstep job over 5%.
On six seeds of the simulation it was 1.00 to 1.062 before, and is 0.97 to 1.067 now. The seed of the old expected failure now passes, so the worst seed has taken its place.

## 4 MB in 2 ms

Not improved. In a profile, 95% of a hit is the two passes over memory, for the key and the checksum. At 72% hits the same benchmark gave 1.33 on one virtual machine,
where the uncached loop took 8.1 s, and 1.01 to 1.03 on another, where it took 5.5 to 6.0 s.
