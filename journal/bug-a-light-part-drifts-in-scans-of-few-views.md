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

**Tests.** The expected failures marked `AS_AIR` in `tests/cache/test_bright_parts.py`.
