---
summary: A FISTA that guards its objective, falsely declared plain, ended 11 to 14% off without the closing error.
status: fixed
release: 0.3.0
---

# A FISTA that guards its objective, falsely declared plain, ended 11 to 14% off without the closing error.

The independent test of reuse, run by a model, found it. The solver halves its step and goes half way back when the objective rises, with one call in each iteration. Solved exactly it never does, and a stale result made it. An earlier fix had excused every step back that came without a further call, since plain FISTA takes one where values meet a bound.

The next two steps tell them apart. Values that met a bound are back on it by then, and rest. A search stays on its line, forwards or backwards, or moves on at speed (`has_met_bounds` in `cache/policy/motion.py`). Further calls now decide only where those two steps were not seen.

Our own runs then showed a second cause. Through a split operator, the rounding of near misses can make the objective rise before any hit, and only hits were blamed. That rounding now counts too.

It costs no hits. See [the closing error](plain-fista-gets-the-closing-error.md) for the counts.

Test: `test_fista_that_guards_its_objective_ends_on_course_or_in_an_error`.

## A step that is rejected in full

A retest, run by a model, found that the change for the closing error had let another guard pass: back to the last good input, without momentum. It ended 3 to 29% off. `LineSearchWatch` counts only a step that is taken back in part, so this one had been caught as a restart, and a restart must now lose its momentum without a step back. The first guess, that `has_met_bounds` excused it, was wrong: it never got there.

A return at speed to the very input before, within a thousandth of the step, now counts as a search (`undoes`). It costs no hits. None of 680 random true solves got the error. Of 161 that reject steps in three ways, one ended off course in silence (2.8%); it goes back to its last iterate, not its last input.

Test: `test_fista_that_halves_its_step_ends_on_course_or_in_an_error`.

## A return to the last iterate

If such a solver's step is short, it moves so slowly after its return that `has_met_bounds` excused it. Early in a solve its return also bends too much for `LineSearchWatch`. It ended up to 8% off.

`starts_again` knows it by four steps: it coasts, goes straight back, sets out again the way that it came, and gathers speed. Values that a bound has sent back can't set out that way.

Of 800 random solvers of this kind, 53 ended over 1% off in silence. Now 2 of 1,600 do. None of 5,000 true solves, with bounds, a norm ball or an L1 term, gets the error from this rule. It costs no hits.

What failed: the direction alone, within `has_met_bounds`, left 16 of the 800. Without the test for coasting, 8 of 5,000 true solves that met a norm ball got the error.

Test: `test_fista_of_short_steps_that_returns_to_its_iterate_ends_on_course_or_in_an_error`.
