---
summary: A falsely declared FISTA whose path ignores its results gets the closing error, and blends no longer make its objective seem to rise
status: fixed
release: 0.5.0
---

# A halved step coasted in silence

- **Found by:** an independent review, which a model ran. It was a known issue of 0.4.0.
- **How it showed:** a FISTA that halves its step when the objective rises, but keeps its momentum, was declared plain. It ended up to 34% off, without an error.
- **Cause:** each inexact result can seem to raise the objective, so the step was halved 5 to 60 times. The solver then slowed down smoothly, and every check looked for sudden moves.
- **Fix:** the step is measured. With none left, each move is the last one times `1 − 3/t`. If that lasts for eight calls, and 15% of the iterations so far, while the results change enough to steer any FISTA, closing raises.
  The [lower cap on errors](errors-were-capped-by-the-bright-parts.md) also makes the first false rise come later.

| 81 deblurring solves for each: 27 seeds, through `wrap` and split operators | Over 1% off in silence, 0.4.0 | With the cap | Also measuring the step |
|---|---|---|---|
| Halves its step | 81, up to 15% | 31, up to 11% | 3, up to 1.3% |
| Restarts, steps back, or has momentum under `"fixed-step"` | 0 | 0 | not repeated |

A FISTA with restarts had ended 4.6% off in silence on one processor, and not on another. We could not repeat that solve. With the cap, none of 288 such solves on 12 seeds is off course in silence.
With the cap lifted, hits still hid one restart (16%), so this is rarer and not ruled out.

- **Cost:** a few products for each call. None of 1,658 true FISTAs of `benchmarks.reuse.light_parts` got the error.
- **Tests:** `test_fista_that_halves_its_step_…` and `test_a_step_that_hits_have_shortened_to_nothing_gets_the_error` in `tests/cache/test_declarations.py`.
- **Not taken:** the step from how weakly the operator acts along the path. A bound raises that figure tenfold in a true FISTA.

## The cause of the false rises

A step that is halved late looks like a short fixed one. On noisy data, 12 of 216 such solves still ended over 1% off in silence, at worst 6.8%. So we looked at why hits raised the objective at all, since blends are corrected to second order.

| Cause | Fix |
|---|---|
| A blend in single precision used rounded weights, and its correction the unrounded ones. That moved the objective by 2e-7 of itself, which is more than a late iteration gains | Blends are summed in double precision |
| A correction under a last bit was rounded away | Such a blend is made a thousandth too small, and scaled up |
| A near miss's rounding moves the objective in first order | It is limited by an iteration's progress (`policy/descent.py`) |
| A solver may test the gradient's norm, which an error larger than the result's change can raise | A blend's error stays under a share of that change |

Before, 3 of 160 drawn solves that halve on the objective ended off course in silence, and 9 of 160 that halve on the gradient. Now none of 200 does for either.

- **A false error:** a retest by a model found a true FISTA, 1 in 4,800, that got the error while it coasted in a null space. Results must now change twice as much to count (`test_coasting_is_blamed_…`). Without the rule, 2 of the 400 halving solves ended off course in silence, and both still get the error.
- **Not ruled out:** a blend can still raise the gradient's norm now and then, and a hit with `blend=False` the objective. Each such solve that we saw end off course got the error.
- **Wrong guess:** a gate on the second-order term changed nothing, even when it was seven times tighter.
- **Tests:** `test_fista_that_halves_its_step_on_noisy_data_…`, which was an expected failure, and `test_no_blend_makes_…` in `tests/cache/test_amplified_errors.py`.
