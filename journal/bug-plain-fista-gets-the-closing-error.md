# A true plain FISTA was told on closing that it had restarted or stopped early.

Our own tests knew it for a few unknowns. The independent test of clients, run by a model, saw it with bright markers, and for an operator declared in mid-solve.

That operator counted iterations from zero. It is now told of those that have ended, as is a split operator whose first call comes late.

The restarts were real falls of the step. Where a few values make the step, it passes through zero at the end of a swing, or stops dead at a bound. A fall is now blamed only if it is abrupt beside the slowing before it, and if many values made the recent steps, which the fourth moment of the key's change shows. The gates still narrow at any fall. In 1,600 random true solves, false errors went from 41 to 0; those solves set the limits. Of 240 falsely declared ones, the same 156 get the error.

Excusing a fall if *any* recent step was narrow let five more false declarations end off course in silence, since the step after a restart often is. Most steps must be narrow.

Values that all stop at a bound take a step back, as a line search does. But a search needs a further call. So it is blamed only after a second call in an iteration or, where iterations aren't marked, more or fewer calls than were announced. A search that puts off each new trial until the next iteration now gets no error.

Still open: 11 of 1,200 true solves that were built to provoke it, all with 512 or fewer unknowns, get the error. Nine have an operator of rank 2 to 20, under which many values stop at a bound together: the step then falls at once, in one call, as after a restart. The other two neither mark nor announce their iterations. Dropping the error would let false declarations end off course in silence. And a false declaration whose steps are made by a few values gets only the warning.

A later test of clients, run by a model, found another: without `iterations=`, a FISTA that evaluates its answer after the loop gets the error. That last input is `x` without momentum, exactly as in a solver that restarts and then stops, and such a solver can be 30% off. The calls are the same, so the error stays, and names the remedy: announce the iterations.

Tests: `test_plain_fista_on_a_few_unknowns_gets_no_closing_error` and those around it.
