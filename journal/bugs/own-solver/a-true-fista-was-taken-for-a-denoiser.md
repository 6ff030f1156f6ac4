---
summary: Swings raise the closing error only beyond those of convex problems; a call after the loop still needs iterations=
status: fixed
release: 0.5.0
---

# A true FISTA got the closing error (partly open)

- **Found by:** an independent review, which a model ran. It was a known issue of 0.4.0.

## On undersampled data: fixed

- **How it showed:** "the solver kept swinging", in 21 of 210 true solves, none of which was over 0.3% off.
- **Cause:** any lasting rise of the path's turns counted. Under a bound and a large null space, a convex solve's mean turn rises too, to 0.06–0.12. A denoiser's goes on, to 0.18–0.82 by iteration 300.
- **Fix:** a rise still ends hits, but the error also needs a mean over 0.15. None of 200 true solves then gets it.
- **Cost:** of 64 solves with a denoiser, 11 get the error where 24 did. None of the 64 is over 1% off, since the [cap on errors](errors-were-capped-by-the-bright-parts.md) leaves them few hits.
- **Tests:** `test_a_true_fista_that_swings_late_gets_no_closing_error` in `tests/cache/test_families.py`, and `test_a_denoiser_that_keeps_swinging_after_hits_gets_the_error` in `tests/cache/test_declarations.py`.

## A call after the loop, without `iterations=`: open

That call is the one that a solver makes when it restarts and then stops. We tried to raise only after a hit that could have caused a restart: one whose `gain × residual²` is over a fifth of the objective's usual fall, `step² / t`.

| 200 solves of each | As it is | With that rule |
|---|---|---|
| True FISTA with a last call: gets the error | 130 | 21 |
| Restarts when its objective rises, then stops: over 1% off in silence | 0 | 84 |

The likely reason is that the objective falls by only about 1e-8 of itself in an iteration, which a blend's rounding can undo. A false error does less harm than a silent wrong answer, so the rule was not kept.
`test_plain_fista_may_evaluate_its_answer_after_the_last_iteration` is still expected to fail without `iterations=`.
