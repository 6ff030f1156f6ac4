# SIRT and FISTA drifted by up to 5.5% when their fixed step differed by pixel

**Found by** the independent test of the clients, run by a model. The steps spanned some decades, as
under a Gaussian beam, or a limited arc with a narrow detector. No audit saw it. 0.2.0 has it too.

**Cause.** Such a solver multiplies the results of faintly seen pixels by far more than the others.
An error in the input is harmless, since the operator first weakens it by as much. But two errors
were added to the result itself, evenly: the correction of `xᵀy` was a multiple of `x`, and a split
operator's answers are rounded to a share of their row's largest value (4.6% off with no hit at all).

**Fix.** The correction scales the blend, so each value changes in proportion to itself. The reported
solves now drift 0.07% at most, with as many hits. Line searches that are declared `"fixed-step"`
still end on course, in 180 of 180 solves. A split operator rounds more finely where its results
have faint stretches, or sends them whole.

**Wrong guess.** The gates measure errors in plain L2, which looked like the cause. They are unchanged.

**Cost.** More traffic for split operators whose results span decades along a row. The stretches are
sampled, so under 1% of the values can be faint unseen.

**Test.** `tests/cache/test_uneven_steps.py`.
