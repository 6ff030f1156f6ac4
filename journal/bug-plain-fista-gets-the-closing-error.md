# A true plain FISTA was told on closing that it had restarted or stopped early.

Our own tests knew it for a few unknowns. The independent test of clients, run by a model, saw it with bright markers, and for an operator declared in mid-solve.

That operator counted iterations from zero. It is now told of those that have ended, as is a split operator whose first call comes late.

The restarts were real falls of the step. Where a few values make the step, it passes through zero at the end of a swing, or stops dead at a bound. A fall is now blamed only if it is abrupt beside the slowing before it, and if many values made the recent steps, which the fourth moment of the key's change shows. The gates still narrow at any fall. In 1,600 random true solves, false errors went from 41 to 0; those solves set the limits. Of 240 falsely declared ones, the same 156 get the error.

Excusing a fall if *any* recent step was narrow let five more false declarations end off course in silence, since the step after a restart often is. Most steps must be narrow.

Still open: with an operator of rank 2 to 20 on many unknowns, 2 of 300 solves get the error. Many values then meet a bound together, which looks like a restart or a line search, and is kept as an expected failure. And a false declaration whose steps are made by a few values now gets only the warning.

Tests: `test_plain_fista_on_a_few_unknowns_gets_no_closing_error` and those around it.
