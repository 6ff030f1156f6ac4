---
summary: A full turn with its axis well off the middle lost a far part that was too faint to show at the nearer edge; it is now always an offset scan
status: fixed
release: 0.7.0
---

# A full turn cut off a faint far part

- **Found by:** an independent review, which a model ran. Arcs had been [mended](../../decisions/geometry/asking-about-arcs.md), but full turns had not.
- **Cause:** A full turn was solved as an offset scan only if the survey saw a shadow cross the nearer edge. Otherwise the unmeasured side counted as air, and the volume kept the detector's width.
- **Fix:** `choose_grid` no longer consults the shadow for that. From 8% off the middle, or 3% untilted, every full turn is an offset scan.

| 96 columns, beside a dense bead | The body's mass before | Now |
|---|---|---|
| Axis at 26, a body of depth 0.014 at 54 pixels, at 0° and 20° | 0.15 | 0.95 |
| The same of depth 0.12, under noise of 0.15 | 0.36 | 0.97 |
| Axis at 33, a body at 41 pixels, at 0° and 20° | 0.75 and 0.79 | 0.93 and 0.97 |

- **Not chosen:** Widening only where the axis is in the outer 30%. The last row shows that a part inside the written volume still lost a quarter.
- **Cost:** A sample that does fit such a scan takes the offset scan's slower solve if tilted: these small commands took 1.2 to 1.6 times as long, and large ones take several times. From 20% off the middle its volume is wider too.
  Its error is the same (0.033 and 0.046, now 0.032 and 0.044). Stored jobs keep their grids.
- **Test:** `test_a_full_turn_keeps_a_far_part_that_is_too_faint_to_show` in `tests/recon/volumes/test_off_centre.py`.
