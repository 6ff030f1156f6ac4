# Darks of another exposure were subtracted in silence

**Found by** independent testing of the core, by a model, with a dark current of 1 to 3% of the beam. Projections of 1 s and then 3 s read 19% too dense, though the file had darks of both.

**Cause.** All projections share one dark, that of their usual exposure.

**Fix.** Where darks of several exposures show that this is off by 0.5% of the beam on average, the run stops and says what to do. A dark for each projection would solve such a scan, and was not built.
Flats that were taken together, and are equally bright under different declared exposures, stop the run too. Comparing all flats stopped a sound scan in a decaying beam. That scan's beam was also 1.2% off, since longer flats weigh more in the mean flat, which is now allowed for. One wrong entry had made a plate 4.6 times as dense, as the retest found.

**What failed.** An exposure under a tenth of the median counts as a fault, so such sound projections are left out, with a note. We tried believing it. The retest, by a model, found that an aborted
frame of 1 ms was then amplified, and the dark's error too (39 to 75% off). That was undone, and the lesser bug stays open.

**Still open.** With darks of only one exposure, nothing tells the camera's offset from its current. Flats of 0.5 s with darks of 3 s gave 0.65 of a wide plate's density.
Stopping would hit every such scan, and most cameras' current is negligible.

**Cost.** Those scans are stopped. No further read.

**Tests.** The last six of `tests/scans/test_odd_references.py`. The last two are expected to fail.
