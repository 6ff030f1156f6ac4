---
topic: Bugs
summary: Under a bound at zero and with few views, a declared FISTA can end up to 10% off over a light part beside a dense one (open)
---
# A light part drifts in scans of few views (open)

## How often

It is more common than the two known solves suggested. Through `wrap`, with a part 200 to 3,000 times as dense over 40 to 70% of a 64-pixel image, and 80 iterations:

| Views | Solves over 2% off in the light part, of 48 | Worst | Worst over the whole image |
|---|---|---|---|
| 8 | 29 | 5.0% | 0.07% |
| 12 | 22 | 4.2% | 0.05% |
| 16 | 14 | 4.1% | 0.05% |
| 24 | 10 | 2.8% | 0.04% |
| 45 | 0 | 1.8% | 0.02% |

Another set, with up to 600 iterations, reached 10%.

## Why no guard sees it

The exact solve does not recover the light part. In twelve such solves it was off by 2.7 to 16 times the part's own structure, and what lies there is the dense part's streaks.
With the light part replaced by air, the same region drifted by 0.5 to 5.4%, with as many hits. So the inputs are those of an ordinary sample in air.
Their gains, residuals and dim shares overlap those of the ordinary problems, and hits use under a quarter of the cap in both.

## What a mend would cost

| The cap | Off course, of 48 halves and 48 wider parts | Hits: small problems, discs, laminography |
|---|---|---|
| **As it is** | 9, 16 | 32%, 46%, 33% |
| A tenth, beside over 52% zeros | 0, 12 | 24%, 38%, 33% |
| Three tenths, beside over 30% | 2, 6 | 24%, 39%, 31% |
| A tenth, beside over 30% | 0, 1 | 16%, 30%, 26% |
| A twentieth, beside over 20% | 0, 0 | 12%, 18%, 0 |

Each takes solves that are on course under their floors on hits, so none was taken. A step of 0.4 of the usual does not spare the light part either: 3 of 24 ended off course.

## Judging by the light part's own scale fails

We measured ten figures of iterations 14 to 40. On each, the 52 solves that ended off course overlap ten ordinary tomography solves.

| Figure | Off course | Ordinary |
|---|---|---|
| A blend's error in the dim region, over that region's own size | 0.004–0.013 | 0.005–0.010 |
| The change in the step, over the step | 0.23–0.39 | 0.21–0.32 |
| The step's Rayleigh quotient, times the iteration squared | 9–17 | 9–14 |
| Neighbours of which only one is zero | 0.08–0.16 | 0.13–0.22 |

## Better blends halve the drift, but are not in the product

Most of a hit's error lies along the operator's strongest direction. The correction in `cache/policy/energy.py` removes that, but is off once a FISTA is believed.
With it on, a hit can also repay the last one: its blend is fitted to its key plus half of the last hit's residual.

| Through `wrap`, 8 to 24 views | Off course, of 64 | Worst | Hits |
|---|---|---|---|
| **As it is** | 27 | 5.8% | 40–41% |
| Repaying alone | 33 | 6.6% | 40–41% |
| The correction alone | 9 | 3.4% | 40–41% |
| Both | 2 | 2.3% | 40–41% |

On a harder set of 112, both took 53 to 13, and the worst to 2.7%. Blends of six were no better. Also multiplying the cap by `(t/35)³` until iteration 35, beside over 30% of zeros,
took 28 of 48 to 1, and a split operator's 24 to 2, for two to five points of hits. These sets also chose the constants.

Neither was taken. Both changes together leave a FISTA without `iterations=` 21.85% of hits, from 22.12%, under its floor of 22%. One other test failed and was not traced.
The five more inner products at each miss were not timed. Limiting them to solves that announce their length is untried.

**Tests.** The expected failures marked `AS_AIR` in `tests/cache/test_bright_parts.py`.
