---
topic: When a result may be reused
summary: A lone chunk stores no results until its path is smooth; trying all chunks early did not pay
---
# A declared FISTA's first hits

## The problem

The gates allow the manual's discs 45% of hits, but the cost rule leaves 36%: most chunks bypass the cache until the scout hits, at iteration 22.
And a laminography FISTA with one chunk on each rank got none. It stored results from iteration 6, and had spent its loss budget by 13, two iterations before its first hit.

## Storing later

With under four locations, results are now stored only once the path is smooth, which FISTA's gates wait for anyway. On a chip of 96 pixels, with a simulated clock:

| Storing, as a share of the transform | 2% | 10% | 15% | 20% | 30% |
|---|---|---|---|---|---|
| Speed before | 1.48 | 1.38 | 0.98 | 0.98 | 0.98 |
| After | 1.46 | 1.37 | 1.32 | 1.28 | 0.98 |

Among many chunks the scout's stores cost little, and delaying them lost three points of hits.

## What failed

| Idea | Result |
|---|---|
| Try all chunks for eight rounds once the declaration is believed, if that risks under 2% of the solve | 38 to 42% on a busy machine, but mostly 34 to 37% on a quiet one, against 32 to 37% |
| The same, without renewing results in shared iterations | Two more points, but ranks in lockstep need that renewal |

So the target of 45% and 1.3 times is missed under the cost rule. A call costs over 1 ms, spread over many small steps in Python, beside a transform of 4 to 6 ms.

**Test.** `tests/cache/test_fista_hits.py`.
