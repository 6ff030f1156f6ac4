---
summary: A lone chunk stores no results until its path is smooth; trying all chunks early did not pay
status: stands
release: 0.4.0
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

## What each guard costs

This is the manual's load at 128 pixels: 16 chunks of discs in air, on a simulated clock with a transform of 4 ms. Cells are hits and speed.

| | A call costs 0.8 ms | 0.4 ms |
|---|---|---|
| **As it is** | 38%, 1.29 | 38%, 1.43 |
| No renewal in every fourth iteration | 36%, 1.27 | 39%, 1.46 |
| All chunks tried from iteration 10, without waiting for the scout | 38%, 1.26 | 39%, 1.43 |
| Neither | 42%, 1.33 | 43%, 1.52 |
| No cost rule: the gates alone | 43%, 1.29 | 43%, 1.48 |

So the whole cost rule takes five points, and at most 6% of the speed. Both guards must go to gain that, and then ranks in lockstep lose, as does any solve that never hits. Halving a call's cost gains more.

The gates take the rest. No hit comes before about iteration 14, and two in a row are unstable under a full step: with corrected blends, that pattern sent 48 of 48 light parts off course.
Alternating from there gives 41%. Only a short step allows more, so 45% is out of reach for a FISTA in general.
[The cap's guards](capping-the-results-error.md#which-guard-cost-what) and [those for hidden parts](../../bugs/reuse/a-light-part-drifts-in-scans-of-few-views.md#the-mend) have their own tables.
