---
summary: A second rotation that a NeXus file declares stops the run if it moves the image
status: fixed
release: 0.5.0
---

# A declared tilt that changed during the scan was ignored

**Found by.** An independent test of the fixes to scans, which a model ran.

**How it showed.** A stage whose declared tilt went from 15° to 25° was solved with one tilt, and nothing named the field.

**Cause.** Of a sample's transformations, only translations were read.

**Fix.** Rotations of the sample and the detector are read too. One that moves the frame's edge by over 0.4 pixels among the chosen projections stops the run. Turns about the upright axis, and any that span half of the scan's arc, are the scan's own. A constant tilt is left unread on purpose: `--lamino-angle` is required, options beat the file, and a refined tilt rightly differs from the stage's nominal one.

**A gap in that fix.** An independent test, which a model ran, got volumes 25% off where the readings crossed 360°, had no units or were in arcseconds. Spans are now measured round the circle. Readings without known units count as degrees, unless they follow the scan's angles as radians.

**Test.** `tests/scans/test_sample_stage.py`.
