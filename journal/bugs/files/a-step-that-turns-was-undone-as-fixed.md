---
summary: A sideways move that was seen at only one angle is undone only if the other views confirm it
status: fixed
release: 0.5.0
---

# A step that turns with the stage was undone as a fixed shift

**Found by.** An independent review, which a model ran.

**How it showed.** A slide on top of the rotation stage made one declared step while it lay across the beam. All later views were moved by the whole step, without a stop.

**Cause.** A field's effect is measured where its pace changes, and was taken to hold at every angle.

**Fix.** If a sample's sideways moves all lie at about one angle, and turning would matter, the corrected views must refute it. Either their centre follows a cosine, or a full turn closes. Otherwise the run stops and names the field. A detector's fields, and those that the `depends_on` chain puts beneath `rotation_angle`, need no such proof.

**Cost.** A wide sample's fixed step now stops the run on part of a turn. So it can on an untilted full turn: the closing of the turn did not confirm a wide pillar's.

**Tried and undone.** Opposite views of an untilted turn mirror about one column, which a step that turns would move. So that column was measured in 48 pairs.
Of 150 wide scans, the frames showed the step's direction in 79, and a fixed step was then undone in 72. But an independent retest, run by a model, put a faint sample in a tube that stands still.
The pairs matched the tube, even less their mean, so a step that turned passed, and left the grains 64% off in silence. Stripes did the same. The stop is back, and **open**.

**Test.** `tests/scans/test_translations.py`, from `test_a_step_that_turns_with_the_stage_stops_the_run` on.
