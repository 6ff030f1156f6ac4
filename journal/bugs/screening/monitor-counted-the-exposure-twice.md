---
summary: A decaying beam made the exposure count twice, or not at all
status: fixed
release: 0.5.0
---
# A decay hid whether the monitor integrates

**Found by** an independent test of reading scans, which a model ran.

**How it showed.** A wide plate with an integrating monitor, flats of 100 ms, projections of 120 ms and a fall of 20% had 149% of its density.

**Cause.** The kind of monitor was chosen by which left the smaller spread over the whole scan, and a decay cancels the exposure's step in that.

**Fix.** Only frames beside a change of exposure decide. Units such as mA declare a rate. If the step is not twice as near to one kind as to the other, air decides, or else the run stops.

**Tests.** `tests/scans/test_monitor.py`.
