# One torn or half-level dark made screening leave out all the sound ones

**Found by** independent testing of the core, by a model. The density was 6 to 11% low, and the note blamed the sound darks.

**Cause.** The darkest dark was always trusted, since light is only ever added. Only wholly zero frames of whole numbers were known as damage.

**Fix.** Where most darks are brighter than the darkest, their excess must have half the shot noise that the flats predict for so much light (`screening/odd_darks.py`).
Otherwise, or if the darkest is zero in only a part, the few dark ones are left out.

**What failed.** The noise alone. The retest, by a model, found that a beam whose fine pattern wanders made lit darks look too quiet (7 to 35% too dense). The excess must now lack the beam's pattern too.

**Limit.** A dark that is evenly too low is still trusted if the camera's own noise or pattern is as large as that light's.

**Cost.** Two darks and two flats are read again, in such scans alone.

**Tests.** `test_one_damaged_dark_does_not_displace_the_sound_ones`, and the next one for the other way round.
