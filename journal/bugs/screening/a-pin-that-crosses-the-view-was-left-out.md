---
summary: Views in which a dense pin crossed the detector were left out as blocked
status: fixed
release: 0.3.0
---

# Views in which a dense pin crossed the detector were left out as blocked

Suspected by a review by a model. Of 200 sound scans with a dense pin 0.5 to 1.5 detector widths from the axis, 28 were altered. Some lost a quarter of their views.

**Cause.** Such a pin comes into view within one step, and lifts the mean attenuation as abruptly as a rig.

**Fix.** A dark run is kept if what darkens it is narrow, and moves one way across over a quarter of the width (`not_by_a_pin`). That leaves 6 of the 200, and of 500 fresh ones 10 instead of 51.

**Cost.** A narrow obstruction that sweeps across in step with the views is solved as sample.

**Still open.** The rest lose one to four views, nearly all at an end of the scan, where the pin is seen too briefly to move on. One got a gap of three columns.

**Tests.** tests/scans/test_screening_passers.py.
