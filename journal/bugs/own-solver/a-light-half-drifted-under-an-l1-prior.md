---
summary: A long L1 FISTA drifted by up to 5% over a light half beside a dense one
status: fixed
release: 0.4.0
---
# A light half drifted under an L1 prior

## The problem

[Capping the result's error](../../decisions/reuse/capping-the-results-error.md) gave hits to solves that had none. On the projector, with a soft threshold and 300 iterations, a light half beside one 100 times as dense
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

## Short and unannounced solves

That left 9 of the 12 over 1% without `iterations=`, and 1.3% at 120 iterations under a threshold ten times as strong. Trying other priors showed what those solves share.

| Prior, 16 dense halves each, 300 unannounced iterations | Over 1% | Worst |
|---|---|---|
| A soft threshold | 4 | 3.5% |
| The same on Haar wavelets | 3 | 2.1% |
| A soft threshold with a bound at zero | 0 | 0.2% |
| The bound alone | 0 | 0 |

The light part is fragile where its values take both signs. The ordinary solves that had lost their hits all have a bound at zero. So both caps now apply, at any length,
while over a quarter of the values that are not zero have the rarer sign and the mean `dim_share` is under 0.55.

| Also tried | Result |
|---|---|
| The mean share of that sign over 0.15, and a `dim_share` under 0.3 in short solves | One of 80 iterations ended 1.1% off, as early blur raises the mean |
| The same, or the latest share over 0.15 or 0.2 | Small bounded problems fell under their floors: early on, momentum takes up to a third of their values past the bound |

The cost falls on unbounded solves beside a dense part or hazy air: the halves go from 18% of hits to about 2%.

On fresh seeds, none of 112 such solves of 80 to 300 iterations ended over 0.6% off, through `wrap` or with blends. Of 266 other convex solves, two with a bound at zero and a dense half
ended 2.1 and 2.2% off over the light part, against a limit of 2%. The released gates left the second 6.9% off, but the first, of 600 unannounced iterations, only 0.6%.
Taking such a solve to last three times as long as it has run left it at 1.8%, but took `test_wrap.py` under its floor. One wavelet solve of an earlier set ended 1.03% off with three hits that the old cap allows too.

## A bounded solve of unknown length

The first of those two was one of a kind: 5 of 57 fresh bounded halves of 600 unannounced iterations ended over 2% off, and the worst 4.3%. The rule for long solves needs an announced length,
so it never applied. And the harm is done by iteration 80, while the bound holds the light part at zero and `dim_share` is near 1. The cap on the input's distance had refused those early hits.

| Without `iterations=` | That solve | Over 2%, of the 7 worst in 30 others | Hits on `test_families.py`'s problems (floor: 22%) |
|---|---|---|---|
| Before | 2.06% | 3 | 22.8% |
| Take the length so far | 2.06% | 4 | |
| Three times that | 1.8% | 4 | |
| Both caps beside over 30% zeros | 0 | 0 | 14.6% |
| The same, without also lowering the input's cap for those zeros | 0.6% | 0 | 21.6% |
| That, beside over 50% | 0.7% | 0 | 21.9% |
| **Beside over 52%** | 0.9% | 0 | 22.1% |
| Beside over 55% | 1.1% | 0 | 22.3% |

So the floor on hits set the limit. Unannounced discs go from 36% of hits to 23%, and small problems from 28% to 27%. Announced solves are unchanged.
Of the other 27 halves, limits on either side of the chosen one left only the worst off course, at 2.3 to 2.5%. It has 12 views, and is still open.

## The wavelet prior

About 1 in 10 such solves got one to five hits under both caps, which left it up to 1.2% off after 300 iterations, and 3.7% after 600. So a dim part with both signs now gets no blend at all.
That cost no hits on six solves each of discs, laminography, small problems, plain samples, markers, halves and foam.

**Tests.** `tests/cache/test_light_half.py` and `test_bright_parts.py`.
