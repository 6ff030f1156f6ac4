---
topic: Bugs
summary: A long L1 FISTA drifted by up to 5% over a light half beside a dense one (partly open)
---
# A light half drifted under an L1 prior

## The problem

[Capping the result's error](capping-the-results-error.md) gave hits to solves that had none. On the projector, with a soft threshold and 300 iterations, a light half beside one 100 times as dense
then ended 0.9 to 2.1% off, and up to 4.6% with stronger thresholds. The whole stayed within 0.1% in those that were traced. Figures are through `wrap`, without the cost rule.

## The cause

We guessed that the cap was too high. But the solve amplifies any error, and its drift goes on growing long after the last hit.

| On 12 seeds | Hits | Over 1% | Worst |
|---|---|---|---|
| The cap on the result | 14% | 8 | 2.1% |
| Half of it | 9% | 7 | 1.8% |
| A quarter | 4% | 7 | 1.8% |
| No hit in the first 100 iterations | 6% | 2 | 1.3% |
| No cache, but noise of 1e-6 in each result | | 6 | 1.6% |
| The old cap, on the input's distance | 0 | 0 | 0 |

So such a solve must get no near hit, and that has to be known by iteration 17. The mean `dim_share` shows it by then: about 0.17 at 100 to 1, and 0.35 in milder cases.

## The rule

In a solve of over 120 iterations, both caps apply while that mean is under 0.002 times the iterations, or 0.55 at the most.

The first version applied at every length, under 0.3 (rising to 0.55 in long solves). It left none of 302 convex solves off course, with these hits:

| Family | Before | After |
|---|---|---|
| Discs | 47% | 46% |
| Small problems | 34% | 32% |
| Markers | 26% | 24% |
| Dense halves | 23% | 18% |
| Well-resolved dense halves | 13% | 2% |
| Foam in air without a dense part, 300 iterations | 12% | 2% (the old cap: 1%) |
| Laminography, plain samples, plates, backgrounds, faint samples, short solves, channels | | Unchanged |

But `test_wrap.py`'s solve of 120 iterations fell to 32%, under its floor of 37%. Limits of 0.24, 0.19 and 0.14 did no better there. So the rule is for long solves only, and shorter ones lose nothing.
A flat limit of 0.3 would leave the foam 9%, but halves with a mean of 0.35 had already drifted by 0.6%.

## Still open

A solve without `iterations=` hits before it proves long, and 9 of the 12 end over 1%. Solves of about 120 iterations can too: under a threshold ten times as strong, the worst of six was 0.9% at 100 and 1.3% at 120. At 140 the rule takes it from 1.6 to 0.3%.
Mending those needs a way to tell a light part from haze.

**Test.** `tests/cache/test_light_half.py`.
