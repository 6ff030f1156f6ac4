---
summary: A bounded FISTA ended up to 10% off over a light part beside a dense one; mended where air surrounds the sample, and open where none does
status: fixed
release: 0.4.0
replaced: Its guards and open cases, by [errors-were-capped-by-the-bright-parts](../own-solver/errors-were-capped-by-the-bright-parts.md)
---
# A light part drifts in scans of few views (partly open)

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

## Better blends halve the drift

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

At first neither was taken, since both together left a FISTA without `iterations=` 21.85% of hits, under its floor of 22%. A falsely declared solve also ended 2.6% off in silence.
Repaying is wrong where the operator is strong, as the solver takes that error back itself. With a share of `0.6 × (1 − gain)` the hits are 22.2%. The false solve passes under the final gates; its cause was not traced.

## The mend

A wider set showed that few views are not needed. With a ramp filter and 45 views, a light part that is fully resolved ended 5.8% off, even with better blends.
It holds under 40% of the values that aren't zero, so `dim_share` misses it. But it shows as *haze*: 8% of all values lie far under the RMS value.

`Structure` now says that a light part *may hide* if over 30% of the values are zero, and no dim part has clearly shown. Then:

- the cap falls with the square of the haze's level;
- at least 0.4 of a blend's residual counts as its error. Few views give a gain of 0.05, but an operator that sees little of an error also takes little back;
- a hit that can't be corrected needs a gain of 0.4 and no haze, and near misses are rounded 16 times more finely.

| Through `wrap`, each on top of the last | Off course | Worst |
|---|---|---|
| Better blends | 30 of 500 | 5.8% |
| The haze's level, and a cap times `(t/40)⁴` | 2 of 500 | 6.7% |
| Also where a dim part has shown but gone | 1 of 750 | 2.7% |
| The least gain in place of `(t/40)⁴` | 1 of 218, with the hardest so far | 4.4% |
| The haze still counts once the zeros have become fewer | That one gets no hits | |

Those sets chose the constants. These seeds are fresh (`python -m benchmarks.reuse.bright_parts --large-parts --seed 50000 --solves 600`):

| Through | Before: off course, of the first 150 | Worst | Hits | After, of 600 | Worst | Hits |
|---|---|---|---|---|---|---|
| `wrap` | 10 | 4.9% | 30% | 0 | 1.6% | 12% |
| The same, with `iterations=` left out | 6 | 3.0% | 23% | 0 | 1.8% | 8% |
| A split operator | 15 | 3.3% | 31% | 0 | 1.3% | 11% |
| The same, with `blend=False` | 6 | 10.9% | 1% | 1 | 3.6% | 0% |

**Cost.** Every floor holds. Discs go from 47.5 to 46% of hits, a chip of 128 pixels from 32.5 to 31%, markers from 25 to 17%, and dense halves from 26 to 11%. The further inner products were not timed by themselves.

| What failed | Result |
|---|---|
| Fitting blends in the operator's norm, with up to 12 entries | A median drift of 0.83%, from 0.89% |
| Repaying exactly, by changing the next miss's input | 1.13% |
| No hits in the last 20 iterations | 0.84%. One hit at iteration 15 can leave 2.0% by itself |
| The haze's rule for every input with many zeros | The discs fall to 36%, and 24% in a split operator |
| The haze's rule for inputs without zeros | A flat phantom falls from 46 to 32%, and a true FISTA gets the closing error for swinging |

## Still open

- **A sample with no air around it.** With a light quarter, under 30% of the values are zero. Of 48 such solves, 42 end over 2% off there, and the worst 10.5% (before: 43, and 15%). The whole image is within 0.15%.
  The calls are those of an ordinary sample with a little air. Applying the mend from 4% of zeros left 5 of 48, at up to 4.7%, but broke six floors: the chip fell from 34 to 24% of hits, and a plain sample from 49 to 43%.
- **A solve of 300 iterations that doesn't announce them** reached 2.5% in two of about 1,000 solves of the tuning sets. Such solves amplify any error: in a like one, noise of 1e-7 left 0.16%.
- **`blend=False`** has the one solve above. Time ran out before it was traced.

**Tests.** `tests/cache/test_bright_parts.py`, whose expected failures are marked `AS_AIR`.
