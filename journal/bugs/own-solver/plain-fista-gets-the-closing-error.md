---
summary: A true plain FISTA was told on closing that it had restarted or stopped early.
status: fixed
release: 0.3.0
---

# A true plain FISTA was told on closing that it had restarted or stopped early.

Our own tests knew it for a few unknowns. The independent test of clients, run by a model, saw it with bright markers, and for an operator declared in mid-solve.

That operator counted iterations from zero. It is now told of those that have ended, as is a split operator whose first call comes late.

The restarts were real falls of the step. Where a few values make the step, it passes through zero at the end of a swing, or stops dead at a bound. A fall is now blamed only if it is abrupt beside the slowing before it, and if many values made the recent steps, which the fourth moment of the key's change shows. The gates still narrow at any fall. In 1,600 random true solves, false errors went from 41 to 0; those solves set the limits. Of 240 falsely declared ones, the same 156 get the error.

Excusing a fall if *any* recent step was narrow let five more false declarations end off course in silence, since the step after a restart often is. Most steps must be narrow.

Values that all stop at a bound take a step back, as a line search does. We first blamed that only after a further call, which [let a search pass in silence](a-guarded-fista-ended-off-course-in-silence.md).

## Step lengths were not enough

Values of an operator of low rank can stop together, and the step then falls in one call. And a later test of clients, run by a model, got the error with no bound at all: on a well-conditioned problem stale results hold the steps up, which then drop back to the exact ones.

A fall is now blamed only if the path also did what no plain FISTA can (`cache/policy/motion.py`). A proximal gradient step is an averaged map, which limits the next momentum by the last step, under any bound or convex regulariser. So FISTA loses its momentum only by stepping back, and a restart loses it without. The limit is tested between exact results. It missed 12 of 278 harmful restarts, whose first step lay across the path, so a path that coasts, stops and does not go back counts too. A fall to the keys' rounding, or to a thousandth, is no restart.

| Random solves, through `wrap` and split operators | Before | After | After, on fresh seeds |
|---|---|---|---|
| True, with the error | 48 of 3,060 | about 4 | 3 of 2,040 |
| With restarts or a search, over 1% off in silence | 195 of 1,149 | about 20 | 7 of 764 |

Most of the true ones were built to provoke it. The middle column is from before the last small changes.

What failed: the limit by itself blamed 60 of 4,000 true solves, since it takes `β` as one and keys are noisy. Two steps in a row that carry no momentum blamed hundreds. With the limit but no test for an even fall, true errors tripled. The recurrence in inputs and results holds only without a prox, so we did not try it.

Still open: a true solve without `iterations=` that ends within a few calls of such a fall or a step back, before the steps can clear it, and rarely a well-conditioned one. The gates still narrow at any fall, with a warning that speaks of restarts. A false declaration whose steps are made by a few values gets only that warning.

## A norm ball

A FISTA that meets a norm ball stops in one step, as in a restart. If its first hit came just afterwards, that hit was blamed. A loss of momentum now counts only after an inexact result. False errors went from 8 to 0 in 600 such solves through `wrap`, and from 9 to 7 in 5,000 of all kinds. Of 1,000 solvers that do restart, none ends off course in silence, as before.

Still open: the same stop after a hit or a rounded miss. All seven have an operator with only two or three gains, and a norm ball or a box. `test_a_stop_at_a_norm_ball_is_not_blamed_on_an_earlier_inexact_result` shows it.

## A call after the loop

A test of clients, run by a model, found this too: without `iterations=`, a FISTA that evaluates its answer after the loop gets the error. That last input is `x` without momentum, exactly as in a solver that restarts and then stops, and such a solver can be 30% off. The calls are the same, so the error stays, and names the remedy: announce the iterations. `test_a_restart_that_ends_a_solve_makes_the_calls_of_a_last_evaluation` shows two such solvers whose calls are equal bit for bit, one true and one off course.

Under the cap on the result's error, that trade seemed to have turned. The error hit 22 of 30 true solves that evaluate their answer. It also hit 29 of 200 falsely declared solves with restarts and a stopping rule, but all 29 were on course. So for a while these calls got a warning, and the error only if `next_iteration` followed them. One of the 200 ended off course in silence either way.

That was a mistake. Our usual restarting solver tests the gradient, which hits hardly disturb. One that restarts when its objective or residual rises is tripped by its first hit, and the short step then meets its stopping rule. Of 240 solves with these three tests, 51 got only the warning, and 27 of those were off course, by up to 22%. So the error is back, and none of the 240 ends off course without it. A solve that announces its length may still call once more, now also with several locations and no `next_iteration`.

Tests: `test_plain_fista_on_a_few_unknowns_gets_no_closing_error` and those around it.

## Since then

A true FISTA that swings got the error too. That rule and the one for a last input without momentum are gone, as [a horizon](a-threshold-amplified-early-hits.md) makes both needless.
