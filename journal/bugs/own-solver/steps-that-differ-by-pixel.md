---
summary: SIRT and FISTA drifted by 6% and more when their fixed step differed by pixel or by frequency
status: fixed
release: 0.3.0
---

# SIRT and FISTA drifted by 6% and more when their fixed step differed by pixel or by frequency

**Found by** the independent test of the clients, run by a model. The steps spanned some decades, as
under a Gaussian beam, or a limited arc with a narrow detector. No audit saw it. 0.2.0 has it too.

**Cause.** Such a solver multiplies the results of faintly seen pixels by far more than the others.
An error in the input is harmless, since the operator first weakens it by as much. But two errors
were added to the result itself, evenly: the correction of `xᵀy` was a multiple of `x`, and a split
operator's answers are rounded to a share of their row's largest value (4.6% off with no hit at all).

**Fix.** The correction scales the blend, so each value changes in proportion to itself. The reported
solves now drift 0.07% at most, with as many hits. Line searches that are declared `"fixed-step"`
still end on course, in 180 of 180 solves.

A split operator now rounds only inputs. The owner keeps the rounded input, applies the operator to
all of it, and sends the result in full. The reported solves drift 0.16% at most, and 0.7% over the
sample.

**Failed attempts.**

- More bits where a sample of the results had faint stretches. Two later independent tests, run by
  models, got past that: 2 to 6% with few or interleaved weak pixels, and 6% (98% over the sample)
  with a Fourier filter as the step, where no value is faint at all.
- Answers of 16 bits failed 6 of the 11 new cases. Codes have no level for zero, so a dead pixel
  with a clamped step gets an error of any size.
- Unrounded answers to *differences* still left 3% over a faint sample. Single precision's errors
  last in their sum, and the filter and the momentum multiply them.

**Wrong guess.** The gates measure errors in plain L2, which looked like the cause. They are unchanged.

**Cost.** A user's near miss with 8-bit inputs moves 63% of a whole miss's bytes, not 25%. Its owner
keeps 32 bits a value, not 16. So near misses start only on a link twice as slow as before.
`recon` knows its own step, and still rounds both ways.

**Test.** `tests/cache/test_uneven_steps.py`.
