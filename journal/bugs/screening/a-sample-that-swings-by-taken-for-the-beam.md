---
summary: A large sample far from the axis was "corrected" as a changing beam
status: fixed
release: 0.3.0
replaced: Where no air is in view, by [fitting-the-beam](../../decisions/reading/fitting-the-beam.md)
---

# A large sample far from the axis was "corrected" as a changing beam

Suspected by a review by a model. Of 3,000 sound scans of one or two large plain bodies off the axis, 42 were scaled by a false beam, by 6% to a factor of four.

**Cause.** The patches that were clearest on average passed for air if their course was steady, or the rest of the frame roughly shared it. A body that swings over the whole detector does both.
Untilted, the patches of one column always agree with one another.

**Fix.** Air stays the clearest part of the frame. If its distance from each view's lightest patches swings by over 15% of its change, beyond noise, it is no air.

Patch levels of those scans and 775 others, sound and under four changes of the beam. The rule was chosen on them.

| Scans whose "air" was followed | Before | After |
|---|---|---|
| Sound, and altered | 48 | 9 |
| Beam changed, and the scan was made worse | 169 | 37 |
| Beam changed, and that was followed well | 1,413 | 1,441 |

**What failed.** The slope of that distance on the air's course caught 35 of the 48, since a body that passes twice cancels out. Its variance caught 44, but lost 131 good corrections.

**Cost.** 18 sags, flickers and slight falls that were followed well are now missed or followed less well. A stored job that had such a correction starts afresh.

**An edge that alone comes into view** stays the clearest, and the rest darkens roughly as much. So where the air is one column of patches, the rest must now share its course to 30%, not 50%, or to 0.01 in attenuation.
Without that last allowance, which keeps a sag of 3% followed, that spared 3 of 11 sound scans that were left, and all 20 of 48 dense rods of two to four widths that were altered. It gave up 23 of 1,545 good corrections, and 36 poor or harmful ones.
Counting the columns that are level with the air spared 4 of the 11, but lost 35 good corrections, and was not kept.

**A regression,** found by an independent retest by a model: the bright fringe of a turning face comes and goes too, so a true change of beam was left in, and the mass was up to 23% high.
The first rule is now waived where air lies on both sides, or some patches are brighter than both the flats and the air. The retest's scans get the beams that they got before. The fresh scans below are from before that.

**Fresh scans.** The first rule took 500 scans of such bodies from 14 altered to 4. With both, 2 of another 500 are altered. The first rule altered none of 200 varied scans and 200 of bars.

**Still open.** A plain body of two or more detector widths, whose edge lies near the axis, covers all columns almost at once. If it is faint, it often passes for a beam: 74 of 144 rods that absorb 5 to 10% did.
One dense body among those last 500 was scaled by a factor of 2.4, as a change that the whole frame shows. `--beam steady` leaves them alone.

**Tests.** tests/scans/test_screening_passers.py, where the faint rod is expected to fail.
