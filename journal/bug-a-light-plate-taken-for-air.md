# A light plate was taken for air and erased, if the beam was ever stronger than in the flats

Found by an independent test, run by a model: a plate that absorbs 6%, a decay of 10%, and flats after the scan. 0.2.0 got it right.

**Cause.** Patches counted as air if they matched the flats at any time.

**Fix.** They must match when the flats were taken (`Shown.held_to`). If they are darker then, a smooth course is anchored there, and any other is asked about.
Flats from mid-scan now anchor the beam in mid-scan, not at the start.

**Limit.** A chosen range that doesn't reach the flats can't be held to them.

**Test.** `test_a_light_plate_under_a_stronger_beam_is_no_air`.
