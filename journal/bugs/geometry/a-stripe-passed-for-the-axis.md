---
summary: Stuck columns were their own mirror image, and hid the axis or passed for it
status: fixed
release: 0.6.0
---

# A stripe passed for the axis

**Found by** an independent test, run by a model. Four stuck columns of 1,024 hid the axis of a half turn of four rows. A given axis then passed though it was 6.7 columns off, and nothing was said.

**Cause.** What moves showed the axis clearly (agreement 0.86). But [the ends are also compared with their mean left in](rolls-and-an-axis-hid-in-the-mean-view.md), and there the stripe agreed with itself (0.72), which vetoed the axis.
Every witness that keeps the mean has this fault: whole views, the mean view and the centre of mass.

**Fix.** The copy loses its stripes once, before anything looks at it. A column is striped if it stands out from a running median in 95% of the views, and changes at most 1.5 times as much as the columns beside it. The mean view is interpolated across it, so what moves is unchanged.
A given axis that the scan can't check now gets a note, and `rotation_axis_unchecked` in the volume's parameters.

One or two stripes of 1 to 10 columns were added to fresh scans, as stuck columns and as offsets of 0.3. Each row has 100 scans; in brackets, twice the count of the same 50 without stripes.

| Before, and now | No axis found | A found axis over 0.7 columns off | The true axis stopped |
|---|---|---|---|
| Discs with grains, in 1 to 16 rows | 21, 15 (14) | 14, 2 (0) | 1, 0 (0) |
| Plain shapes | 24, 21 (18) | 14, 4 (0) | 6, 2 (0) |
| Textured samples, under the first form | 2, 2 (2) | 0, 0 (0) | 0, 0 (0) |

The counts without stripes did not change. The rest of the plain shapes' errors were not traced.

**What failed.** The first form had no test of motion, and took thin pins near the axis for stripes. Of 50 such scans it gave 19 a false stop that they had not had, and one an axis a column off. Asking that a stripe stand out in 95% of the views, and by more than it varies, did not prevent that.
With the test of motion, none of 200 pins gets a new false stop. Thirteen are asked for their axis, and two have it 0.4 columns off where they had 0.04.

A round rim's phase fringe then passed for a stripe, and filling it hid that half the slices cut the rim. A cup's walls did too, which cost half a degree of its roll. So a stripe must also exceed the step between its two flanks. The table is from before that. On its first 100 striped discs and plain shapes, 5 axes are now over 0.7 columns off, against 17 without any cure.

**Not built.** Ignoring the columns beside the rival axis would mend one stripe, but two stripes mirror each other about their midpoint. A running median of the mean view alone
would also take out the ghosts of a half turn, which whole views exist to put back. The median over the views keeps those.

**Tests.** `test_stripes_that_stand_still_neither_hide_the_axis_nor_pass_for_it` and `test_a_given_axis_that_the_scan_cannot_check_is_labelled`.
