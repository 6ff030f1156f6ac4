---
topic: Bugs
summary: A falsely declared FISTA whose path ignores its results now gets the closing error; open while results still bend that path
---

# A halved step coasted in silence (partly open)

- **Found by:** an independent review, which a model ran. It was a known issue of 0.4.0.
- **How it showed:** a FISTA that halves its step when the objective rises, but keeps its momentum, was declared plain. It ended up to 34% off, without an error.
- **Cause:** each inexact result can seem to raise the objective, so the step was halved 5 to 60 times. The solver then slowed down smoothly, and every check looked for sudden moves.
- **Fix:** the step is measured. With none left, each move is the last one times `1 − 3/t`. If that lasts for eight calls, and 15% of the iterations so far, while the results change enough to steer any FISTA, closing raises.
  The [lower cap on errors](bug-errors-were-capped-by-the-bright-parts.md) also makes the first false rise come later.

| 81 deblurring solves for each: 27 seeds, through `wrap` and split operators | Over 1% off in silence, 0.4.0 | With the cap | Also measuring the step |
|---|---|---|---|
| Halves its step | 81, up to 15% | 31, up to 11% | 3, up to 1.3% |
| Restarts, steps back, or has momentum under `"fixed-step"` | 0 | 0 | not repeated |

A FISTA with restarts had ended 4.6% off in silence on one processor, and not on another. We could not repeat that solve. With the cap, none of 288 such solves on 12 seeds is off course in silence.
With the cap lifted, hits still hid one restart (16%), so this is rarer and not ruled out.

- **Cost:** a few products for each call. None of 1,658 true FISTAs of `benchmarks.reuse.light_parts` got the error.
- **Tests:** `test_fista_that_halves_its_step_…` and `test_a_step_that_hits_have_shortened_to_nothing_gets_the_error` in `tests/cache/test_declarations.py`.
- **Not taken:** the step from how weakly the operator acts along the path. A bound raises that figure tenfold in a true FISTA.
- **Still open:** a step that is halved late, or only a few times, looks like a short fixed one. With noise of 30 to 100% of the contrast, 12 of 216 such solves ended over 1% off in silence, at worst 6.8%. `test_fista_that_halves_its_step_on_noisy_data_…` is expected to fail.
