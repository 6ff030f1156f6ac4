---
summary: A user's FISTA gets a cap on the error in the result, and seldom two hits in a row
status: stands
release: 0.4.0
---
# Capping the result's error in a user's FISTA

## The problem

Each fix for a drifting solve had lowered the cap, and the manual's own load, discs in air, fell from 52% of hits to 21%. Yet a light part beside a dense one, a start from noise
and a denoiser still ended off course. Below, drift is in limits: 1 is 1% of the whole, or 2% over the sample. Figures are through `wrap`, without the cost rule, on 178 small solves of twelve kinds.

## Which guard cost what

| Guard left out | Hits on the discs | Solves newly off course |
|---|---|---|
| None | 24% | |
| The dim part's share | 42% | 5 |
| The contrast's share | 30% | 5 |
| The bulk's share | 24% | 0 |
| The cap that falls as `20/t` | 32% | 21 |
| All | 57% | 39 |

So no guard could simply go. The haze in the discs' air passes for a dim part, and their plain insides for a faint sample.

## What drift follows

We replaced the gates by fixed patterns of hits.

- **Alternating hits and misses is accurate.** It left the light part beside a dense one at 0.9, where the gates had 7.3 with the same 42% of hits.
- **Two hits in a row ring.** Repeated, that pattern took light parts to between 2 and 26. Under the gates, the ringing grows until it fills the allowance. With a step of 0.35 of the inverse norm it did no harm, and the discs' is 0.39.
- **Drift follows the error in the result.** In the alternating solves that failed, it was 0.1 to 0.5 of a step. On the discs it is 0.01 or less. The old cap was on the input's distance, and fell with the square of each share.

## The rule

`cache/policy/result_errors.py` caps the distance times the gain, in proportion to the faintest structure. A further hit in a row weighs more, and far more beside a dim part, unless the step is short.
The step is measured from a start at zero, so nothing more has to be declared.

| Change, each on top of the last | Hits on the discs |
|---|---|
| The cap on the result | 27% |
| A dim part counts by its mean over the solve; hardly any runs | 38% |
| Runs under a short step | 49% |
| Steeper small shares, a low cap in the first 20 iterations, and a least gain | 46% |

The last row came from failures on fresh seeds: blurred markers overstate their surroundings 50-fold, and one early hit left 2.1%.
Then 1 of 416 further solves was off course (1.14, at 1,600 times the density and 300 iterations). Long solves beside dim parts now get less, which left it at 0.96. There is little room beyond 1,000 to 1.

Small problems with much empty space lose about three points of hits (38 to 35%), and bounded deblurrings of faint samples about nine (52 to 43%). Markers, plates and dense halves gain 6 to 13.
These pairs are from different seeds.

## Three open bugs

- **A light part that a bound holds at zero** looks like air. Any input with over 30% of zeros now gets 0.4 of the cap, and so hardly any runs. Eight fresh solves end under 0.85, where eight others had reached 7.8.
  A split operator without blends keeps the old rule and still reaches 3.8: with a cap low enough to mend that, ordinary solves lost half their hits. [That came later](../../bugs/own-solver/unblended-hits-spoilt-a-light-part.md).
- **A start from noise** shrinks. No near hit or rounding is allowed under 0.95 of the first norm that was seen. Comparing with the first, not the peak, spares every solve from zero. None of 24 ends off course.
- **A denoiser** can't be seen before the first hit, but it can afterwards. The change in the step, times the iteration, stays under 0.05 of the input in convex solves, and grows to 0.5 under a median filter.
  Over 0.08 the gates shut, and after 40 such calls closing raises. All of 16 fresh solves get that error. One that swings only after the cache has stopped watching would not.

A true FISTA that stops at a norm ball no longer gets the closing error (0 of 500): its norm grew at speed and then stands still, which it would not after a restart.

## What failed

| Idea | Result |
|---|---|
| Allow any error under 5% of a step, beside a dim part too | 47% on the discs, but 3 of 20 well-resolved light parts off course |
| A floor of 0.1 or 0.2 under the dim part's share | 43 and 46%, with 4 and 7 of those off course |
| Pay a hit's residual back in the next blend | Unstable: up to 50 times the drift |
| Blends of 8 or 12, or fitted in the operator's own norm | No better where it matters |
| The new cap for unblended results | Twice the hits on a chip, but 9 of 64 dense halves off course instead of 2 |
| Pauses between runs | As good as a dearer second hit, and no better |

With the cost rule, results were stored only once steps were under 1% of the input, which delayed the first hit to iteration 32. At 2.5% the discs go from 32 to 36% of hits.

**Tests.** `tests/cache/test_fista_hits.py`, `test_bright_parts.py`, `test_random_start.py` and `test_declarations.py`.
