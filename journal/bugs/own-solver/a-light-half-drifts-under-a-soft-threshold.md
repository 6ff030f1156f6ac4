---
summary: Under a soft threshold, a light half beside a far denser one can drift by over 1%
status: fixed
release: 0.4.0
replaced: Its open case, by [a-light-half-drifted-under-an-l1-prior](a-light-half-drifted-under-an-l1-prior.md)
---
# A light half drifts under a soft threshold

**Symptom.** A declared FISTA with an L1 prior ran 300 iterations on `Projector.normal`, over a sample whose halves differ 100 times in density.
In 4 of 133 solves with such dense parts and various priors, the light half ended 1.1 to 1.5% from the exact solve's, and in one of another set 1.65%. All were at a tilt of 50°.
The whole volume drifted by 0.06% at most. In the one that was examined, the exact solve's light half was itself over 70% from the truth.

**Cause.** It came with [the cap on the result's error](../../decisions/reuse/capping-the-results-error.md). The earlier gates gave these five solves no hits, and the new ones 11 to 16%.
Probably the dense half's streaks fill the light one, so that it does not count as dim. That is not confirmed, and no mend has been tried.

**Test.** `tests/cache/test_light_half.py`, an expected failure.
