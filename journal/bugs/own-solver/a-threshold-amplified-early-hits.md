---
summary: A FISTA now gets inexact results only in its last 50 iterations, since a prior can amplify earlier ones; this replaces three detectors
status: fixed
release: 0.5.0
---

# A threshold amplified early hits

**Found by** an independent test, which a model ran. The part that is 10,000 times lighter, and the error after a last evaluation, were known issues.

| How it showed, in a true FISTA | Cause |
|---|---|
| Under an L1 prior, a half that is 100 times fainter ended up to 43% off | A threshold catches a swinging value or lets it pass, and so amplifies any error. The guard looked for faint values of both signs, but a threshold may lie about any known image, and streaks can cover the part at first |
| A part over 10,000 times lighter ended up to 10% off | One inexact result changes all later rounding, and momentum adds that up. The part showed only afterwards |
| A lasso was told on closing that it "kept swinging" | One dominant direction rings as a denoiser does |
| A call after the loop, without `iterations=`, got the error | Its calls are those of a solver that restarts and stops |

## The fix

Both kinds of amplification need many iterations. So a FISTA gets hits and near misses only in its last 50 (`result_errors.HORIZON`).
Without `iterations=` those are unknown, so only identical inputs hit, and one warning says so. A plain FISTA's length is fixed, so its caller always knows it.

The detectors of faint swinging values, of denoisers and of a restart at the end are gone. A solver that stops early still gets the error, by its count.

| Solves | Off course before | Now | Worst now |
|---|---|---|---|
| L1 about zero, a constant or an image, or on a cosine transform; 80 to 600 iterations | 35 of 500 | 0 of 1,200 | 0.55% |
| A part 10,000 to a million times lighter, in single precision | 3 of 300 | 0 of 300 | 0.75% |
| Falsely declared: a median filter or a hard threshold, without the detector | | 0 of 600 | 0.01% |

**Cost.** With the [other](a-halved-step-coasted-in-silence.md) [new](errors-were-capped-by-the-bright-parts.md) limits, hits in drawn FISTAs without a light part fell from 10% to 3%. A third of those don't announce their length.

| Floor on hits that was lowered | Before | After |
|---|---|---|
| Any FISTA without `iterations=` | 2 to 35% | none |
| The families of FISTA, of 150 iterations | 10% | 5% |
| A diagonal operator, 120 iterations; with dim chunks | 37%, 20% | 20%, 10% |
| A plain sample, a chip, a complex image | 15%, 20%, 20% | 8%, 10%, 15% |
| A sample that fills the image, and one in air | 20%, 4% | 17%, 3% |
| Noisy discs in air | 4% | 1% |
| The PyProximal example | 10 hits | 4 |

The measured hits are 11% for the chip, 23% for the diagonal operator, 13 to 15% with dim chunks, and under 2% for the discs.
Where chunks take turns without locations or marks, the guessed iterations run ahead, so those get no near hits either.

A review by a model then found that a second solve on one client got no near hits, in silence. A warning now says why (`test_a_second_solve_on_one_client_is_told_why_it_is_exact`).

## What failed

| Attempt | Off course, of the 500 |
|---|---|
| A horizon of 80 iterations, only for inputs that show a faint part | 7, two of them within the horizon |
| The same with 50 | 5: their hits came before the part showed |

**Tests:** `tests/cache/test_amplified_errors.py`, and the former expected failures `test_a_part_that_rounding_alone_can_move_keeps_its_course` and `test_plain_fista_may_evaluate_its_answer_after_the_last_iteration`.
