# A FISTA that guards its objective, falsely declared plain, ended 11 to 14% off without the closing error.

The independent test of reuse, run by a model, found it. The solver halves its step and goes half way back when the objective rises, with one call in each iteration. Solved exactly it never does, and a stale result made it. An earlier fix had excused every step back that came without a further call, since plain FISTA takes one where values meet a bound.

The next two steps tell them apart. Values that met a bound are back on it by then, and rest. A search stays on its line, forwards or backwards, or moves on at speed (`has_met_bounds` in `cache/policy/motion.py`). Further calls now decide only where those two steps were not seen.

Our own runs then showed a second cause. Through a split operator, the rounding of near misses can make the objective rise before any hit, and only hits were blamed. That rounding now counts too.

It costs no hits. See [the closing error](bug-plain-fista-gets-the-closing-error.md) for the counts.

Test: `test_fista_that_guards_its_objective_ends_on_course_or_in_an_error`.

## A step that is rejected in full

A retest, run by a model, found that the change for the closing error had let another guard pass: back to the last good input, without momentum. It ended 3 to 29% off. `LineSearchWatch` counts only a step that is taken back in part, so this one had been caught as a restart, and a restart must now lose its momentum without a step back. The first guess, that `has_met_bounds` excused it, was wrong: it never got there.

A return at speed to the very input before, within a thousandth of the step, now counts as a search (`undoes`). It costs no hits. None of 680 random true solves got the error. Of 161 that reject steps in three ways, one ended off course in silence (2.8%); it goes back to its last iterate, not its last input. That stays open: if its fixed step is a tenth of what it could be, it then moves so slowly that `has_met_bounds` excuses it. Its steps grow again, which might tell it apart; we have not tried that against true solves with bounds.

Tests: `test_fista_that_halves_its_step_ends_on_course_or_in_an_error`, and the expected failure after it.
