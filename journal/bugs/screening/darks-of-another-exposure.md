---
summary: Darks of another exposure were subtracted in silence
status: fixed
release: 0.3.0
replaced: Its short exposures, by [what-the-files-recorded-was-ignored](../files/what-the-files-recorded-was-ignored.md)
---

# Darks of another exposure were subtracted in silence

**Found by** independent testing of the core, by a model, with a dark current of 1 to 3% of the beam. Projections of 1 s and then 3 s read 19% too dense, though the file had darks of both.

**Cause.** All projections share one dark, that of their usual exposure.

**Fix.** Where darks of several exposures show that this is off by 0.5% of the beam on average, the run stops and says what to do. A dark for each projection would solve such a scan, and was not built.
Flats that were taken together, and are equally bright under different declared exposures, stop the run too. Comparing all flats stopped a sound scan in a decaying beam. That scan's beam was also 1.2% off, since longer flats weigh more in the mean flat, which is now allowed for. One wrong entry had made a plate 4.6 times as dense, as the retest found.

**What failed.** An exposure under a tenth of the median counts as a fault, so such sound projections are left out, with a note. We tried believing it. The retest, by a model, found that an aborted
frame of 1 ms was then amplified, and the dark's error too (39 to 75% off). That was undone, and the lesser bug stays open.

**Darks of only one exposure** don't tell the camera's offset from its current by their level. Flats of 0.5 s with darks of 3 s gave 0.65 of a wide plate's density, and projections of 0.2 s with darks of 1 s gave 1.34.
A current has shot noise, and over a wrong dark the pixels' gain doesn't divide out. Where both give the same current within a half, and it is worth 2% of the beam, the run stops.
With frames of 120×768 pixels, that stopped 54 of 126 simulated scans that were over 10% off, 3 of 78 with a harmless current, and none of 471 without one. The rule was chosen on most of those.

**What failed there.** Air that is off by as much as the noise predicts stopped 11 of 713 sound scans, mostly light plates on noisy cameras. A smooth pattern of the beam that wanders stopped 3 of 353,
so only a pattern of single pixels counts where wandering could mimic the current.

**What it missed.** The others passed: their read noise hides the current's, or their gain is too even or smooth. Small frames pass more often.

**A false stop.** An independent retest, by a model, found scans stopped with no current at all: 9 of 400, all with a gain pattern that changes behind the sample, as with beam hardening.
Read noise is taken for shot noise, and the gain's residue for agreement. `--no-checks` solves them. We tried ignoring a noise that implies over 1.5 times more current than the darks hold. In 3,000 simulated scans the false stops fell from 50 to 30, but the true ones from 1,331 to 1,166, so it was not kept.

**Asking instead (0.6.0).** That estimator is deleted. The declared exposures already show the mismatch, and the only unknown is how much of the dark's level is a current.
So the run takes the worst case, all of it, and asks if that could change the mean attenuation by 2%. This is a bound and no estimate: it misses no current, whatever the read noise or the gain.
`--dark-current none` answers it. Darks that declare no exposure are taken to have had the projections', so flats of another exposure (also by `--bright-ratio`) are asked about too.

**Cost.** A camera with an offset of 100 counts and no current is asked once, if its flats are exposed differently. Asking at every mismatch would also have stopped photon counters, whose darks are zero.

**Tests.** `tests/scans/test_dark_current.py`, and the last six of `tests/scans/test_odd_references.py`.

**A false stop with air in view,** found by an independent tester, a model. A camera with a true current, and flats of a quarter of the exposure, had no true answer, though the air had already corrected the flats' error (0.99 of the density).
With air, only what is left counts: the projections' own excess, and the unevenness of the flats'. Without air, `--air` is offered where it would do.
