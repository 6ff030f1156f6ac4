---
summary: A FISTA with a denoiser that made it swing only late ended 1.5% off without the closing error
status: fixed
release: 0.4.0
---
# A weak denoiser went unnoticed

**Cause.** The check wanted the change in the step, times the iteration, to stay over 0.08 of the input for 40 calls. In this solve that figure rose from 0.018 to 0.07 in 300 iterations.
We had blamed the split operator, but `wrap` missed it too, and ended 1.6% off.

**Fix.** Under a convex prior the figure falls on the whole. So its fading mean is now also compared with its own lowest value. At 1.7 times that, hits end. Stale results also make a path turn,
so closing raises only if it is still 2.2 times as high after twelve such calls.

| Version | Result |
|---|---|
| The lowest value counts from iteration 30 | 1 of 540 true solves got the error: it began above the assumed first value |
| From iteration 55, by the mean alone | Three tests of true solves got it, where values meet a bound in one sharp turn |
| Only while many values make the steps | The split solve went unnoticed again, since its late swing is in a few pixels |
| **The latest turn must be high too; the lowest value needs many values** | None of 630 fresh true solves gets the error. Of 290 false ones, none that had a hit ends off course without it |

The false solves have median filters with weights of 0.02 to 0.1, and 120 to 300 iterations.

**Test.** `test_fista_with_a_denoiser_that_swings_only_late_ends_on_course_or_in_an_error`.
