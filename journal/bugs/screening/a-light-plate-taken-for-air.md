---
summary: A light plate was taken for air and erased, if the beam was ever stronger than in the flats
status: fixed
release: 0.3.0
---

# A light plate was taken for air and erased, if the beam was ever stronger than in the flats

Found by an independent test, run by a model: a plate that absorbs 6%, a decay of 10%, and flats after the scan. 0.2.0 got it right.

**Cause.** Patches counted as air if they matched the flats at any time.

**Fix.** They must match when the flats were taken (`Shown.held_to`). If they are darker then, a smooth course is anchored there.
Flats from mid-scan now anchor the beam in mid-scan, not at the start.

**What failed,** as a retest by a model showed. A chosen range that missed the flats escaped the rule; it is now held against the whole scan. Asking about a course that jumps stopped 11 of 660 scans
with true air under a top-up beam, and neither answer would have saved a plate, so that was undone.

A second retest by a model found that any jump at all excused any mismatch, so one refill of 3% erased a plate of 6%. Now the mismatch must be within the largest jump (`test_a_small_refill_makes_no_plate_air`).

**Limit.** Under a beam that jumps by as much as it absorbs, a light plate gives the frames of air whose beam changed after the flats.

**Test.** `test_a_light_plate_under_a_stronger_beam_is_no_air`.

**Cost.** Not timed by itself. [This release's fixes](../../decisions/code/what-each-release-cost.md) were timed together.

**A plate that is named as air.** An independent tester, a model, gave `--air` on a plate that absorbs 3.7%, and got 0.59 times the density. A named part was asked about only if it was always
5% darker than the flats. Now 1% is enough, if that is 2% of the sample's attenuation and more than the beam changes within the scan. Asking whatever the beam does would stop most decaying scans a second time, after they had answered with `--air`.
