---
summary: One torn or half-level dark made screening leave out all the sound ones
status: fixed
release: 0.3.0
---

# One torn or half-level dark made screening leave out all the sound ones

**Found by** independent testing of the core, by a model. The density was 6 to 11% low, and the note blamed the sound darks.

**Cause.** The darkest dark was always trusted, since light is only ever added. Only wholly zero frames of whole numbers were known as damage.

**Fix.** Where most darks are brighter than the darkest, their excess must have half the shot noise that the flats predict for so much light (`screening/odd_darks.py`).
Otherwise, or if the darkest is zero in only a part, the few dark ones are left out.

**What failed.** The noise alone. The retest, by a model, found that a beam whose fine pattern wanders made lit darks look too quiet (7 to 35% too dense). The excess must now lack the beam's pattern too.

**A regression** from that, found by the next independent retest, by a model: a halved dark lacks half of the offset's fixed pattern, so the excess was rough and passed for light again (density 12% low).
Roughness doesn't say whose pattern it is. The excess is now correlated with the beam's pattern and with the darkest dark's own. Where these and the noise conflict, the run stops and asks for `--dark-file-name`.

Simulated sets of six darks, with varied cameras and beams, as right / asked / wrong:

| Darks | Noise alone | And roughness | Now |
|---|---|---|---|
| Five lit by a still beam | 499 / 0 / 0 | 499 / 0 / 0 | 494 / 5 / 0 |
| Five lit by a wandering one | 347 / 0 / 157 | 501 / 0 / 3 | 419 / 85 / 0 |
| Five in even stray light | 464 / 0 / 98 | 521 / 0 / 41 | 501 / 45 / 16 |
| One scaled down | 452 / 0 / 53 | 193 / 0 / 312 | 321 / 143 / 41 |
| One with a lower offset | 407 / 0 / 76 | 271 / 0 / 212 | 271 / 212 / 0 |

**Limits.** A scaled dark is still trusted if the read noise is as large as the shot noise of what it lacks, and hides its pattern. Even stray light in most darks can pass for their offset
if the beam wanders and the pixels' gain is even.

**Cost.** Three darks and two flats are read again, in such scans alone. Some that were mended rightly are now asked about: 4 of the 200 with lit darks in `benchmarks.screening`.

**A false stop.** An independent retest, by a model, found that darks whose offset settles by about 1% of the beam are asked about too. Of 600 scans with odd darks, 87 were newly stopped, and 27 of those had been right.
Not asking below 2% of the beam was rejected, because behind a dense sample that is much of the signal. Darks that rise by three ever smaller steps and then stay now count as settled, since light would come at once (`tests/scans/test_sound_darks.py`). One that settles in a single step is still asked about.

**Tests.** `test_one_damaged_dark_does_not_displace_the_sound_ones`, and the next four.
