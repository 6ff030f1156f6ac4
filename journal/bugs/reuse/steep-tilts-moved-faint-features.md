---
summary: At steep tilts, or beside very dense parts, even the data term's last bit moves faint features by up to 19%, so such jobs are exact even under --cache on
status: fixed
release: 0.6.0
replaced: Its rule, by [an-allow-list](../../decisions/reuse/an-allow-list.md)
---
# Steep tilts moved faint features

**Found** by a model's independent test, with pins, pads, vias and shot in light plates, and features of 300 millionths on the worst spots. Twenty of its first 22 finds, of 10 to 25%, had tilts of 55 to 70°.

**Cause.** Most were [dropped debts](stopped-solves-dropped-their-debts.md) and [overflowing codes](dense-parts-overflowed-their-codes.md), and their cures took two such scans from 24 and 20% to 3.4 and 4.2%.
But a wide missing cone damps no error. On pads at 60°, the last bit of the data term alone moved a feature by 19%, and half floats by 15%. Vias at 70° reached 8.5% between machines, and 6.3% from the last bit.

**Fix.** Above 45° every job is solved exactly. So is an uneven sample, now under `--cache on` too: that option overrides what the cache costs, and never what is safe.

**Half floats stop at 35°.** A retest found 11.1% and 10.9% beside thin pins at 45° in one machine's incremental solve, where the last bit gave 3.6% and 6.6%. At 30 to 40° its worst was 6.0%.
On the second scan, refreshes in each of the first eight iterations, or in every sixth, or twice the planes in single precision all left 7.5 to 8.2%. So no cheap change gives a margin.

**The limits on the range stay.** With both cures in, 106 fresh scans at 25 to 45° were made as uneven as a range of 28 allows, and solved 210 times with resumes and early ends.
Two solves were over 10% (12.7% and 11.6%, with last bits of 2.4% and 5.2%), and five more over 7.5%. All seven had a tilt of 45° and a range of 24 to 30. So above 20° the limit is still 12.

`--cache on` still overrides the rule for tilts under 5°. On 58 such scans, with resumes and early ends, the first solve foresaw no change over 7%.

**Tests.** `test_solves_whose_faint_features_rounding_moved_are_exact` and `test_a_job_with_dense_markers_is_solved_exactly_even_over_sockets`.
