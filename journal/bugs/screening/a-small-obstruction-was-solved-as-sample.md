---
summary: Something that covered a few percent of the frame for some views was solved as sample
status: open
release: 0.3.0
---

# Something that covered a few percent of the frame for some views was solved as sample

Found by an independent test, run by a model: a soft-edged obstruction over 2 to 6% of the frame, in 7 frames.

**Cause.** Blocked frames were told by their mean attenuation, which must jump by 0.1.

**Fix.** `screening/intruders.py` looks at a coarse picture of each view. A place must darken by 0.25 at once, far more than anything else changes around then, stay for three views,
and leave as abruptly. In 200 varied scans, it leaves out just those 7 views for 107 of 117 opaque obstructions, and 54 of 83 with an attenuation of 1. The others hide in the sample's own changes.

**What failed.** Allowing for the beam by the median change took an opaque plate that spreads over the frame for an obstruction. So did a run of any length, and an opaque rod whose two edges creep at once.

**Tests.** `test_a_small_soft_obstruction_is_left_out`.

**Cost.** Not timed by itself. It is part of the whole screening, whose time the changelog gives.
