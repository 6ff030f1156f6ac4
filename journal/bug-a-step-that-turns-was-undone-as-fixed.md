---
topic: Bugs
summary: A sideways move that was seen at only one angle is undone only if the other views confirm it
---

# A step that turns with the stage was undone as a fixed shift

**Found by.** An independent review, which a model ran.

**How it showed.** A slide on top of the rotation stage made one declared step while it lay across the beam. All later views were moved by the whole step, without a stop.

**Cause.** A field's effect is measured where its pace changes, and was taken to hold at every angle.

**Fix.** If a sample's sideways moves all lie at about one angle, and turning would matter, the corrected views must refute it. Either their centre follows a cosine, or a full turn closes. Otherwise the run stops and names the field. A detector's fields, and those that the `depends_on` chain puts beneath `rotation_angle`, need no such proof.

**A wide sample.** Its shadow has no centre, and the closing of an untilted turn is too noisy, so its fixed step stopped the run. An independent review, run by a model, counted that as a bug.
Opposite views of an untilted turn mirror about one column, which a step that turns would move. So that column is now measured in 48 pairs.
Of 150 wide scans, the frames showed the step's direction in 79. A fixed step is undone in 72 of those. A turning one passes in one, where it is of one pixel and only moves the whole sample.

**Still open.** On part of a turn, no two untilted views but the ends face each other, and those only show the axis. Such a wide sample's step stops the run.

**Test.** `tests/scans/test_translations.py`, from `test_a_step_that_turns_with_the_stage_stops_the_run` on.
