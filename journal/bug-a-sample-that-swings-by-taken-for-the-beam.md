# A large sample far from the axis was "corrected" as a changing beam

Suspected by a review by a model. Of 3,000 sound scans of one or two large plain bodies off the axis, 42 were scaled by a false beam, by 6% to a factor of four.

**Cause.** The patches that were clearest on average passed for air if their course was steady, or the rest of the frame roughly shared it. A body that swings over the whole detector does both.
Untilted, the patches of one column always agree with one another.

**Fix.** Air stays the clearest part of the frame. If its distance from each view's lightest patches swings by over 15% of its change, beyond noise, it is no air. A fringe's distance is steady.

Patch levels of those scans and 775 others, sound and under four changes of the beam. The rule was chosen on them.

| Scans whose "air" was followed | Before | After |
|---|---|---|
| Sound, and altered | 48 | 9 |
| Beam changed, and the scan was made worse | 169 | 37 |
| Beam changed, and that was followed well | 1,413 | 1,441 |

**What failed.** The slope of that distance on the air's course caught 35 of the 48, since a body that passes twice cancels out. Its variance caught 44, but lost 131 good corrections.

**Cost.** 18 sags, flickers and slight falls that were followed well are now missed or followed less well. A stored job that had such a correction starts afresh.

**Still open.** Eight of the nine keep their false air, and in one the whole frame's change is followed instead.

**Test.** `test_a_thick_rod_that_swings_by_is_no_beam`.
