---
summary: Noise on a ridge of scores passed for a peak, and moved tiles by up to 6 pixels from exact motors.
release: 0.7.0
status: fixed
---

# Tiles slid along parallel wires

**Found by** an independent test, which a model ran. All 15 mosaics whose overlaps held only parallel lines had tiles moved by 1 to 6 pixels.

**Cause.** Along the lines every shift fits, so a ripple of noise was the peak, and all three coordinates were trusted.

**Fix.** A match says which directions it leaves unmeasured, and the fit keeps the motors' distance in those. A note names such overlaps.
The search also reaches a pixel further, since motors that were 8 pixels wrong put the peak on its border and were refused.

**Cost.** A match of 512²×48 voxels takes 2.1 core-seconds, from 1.3. [The decision](../../decisions/instruments/what-an-overlap-measures.md) has the figures.

**A bug that this fix bred,** found by an independent test, which a model ran. Wires that cross at up to 7°, and long fibres, were called parallel, so the motors' 6 pixels stayed, where 0.6.0 was 0.01 off. Their scores fall by only 5% within 6 pixels, and the rule asked for half.
Any fall beyond a ridge's ripples now counts, and the top is sought between the pixels: 0.05 pixels off. Clean wires at 45° also slid by 11 pixels, since the filter spread the tile's sides into the slopes; those are now taken first.
**Open:** wires that cross at under about 3°, or a little more in noise, still keep the motors' error, with the note.

**Tests.** `tests/mosaic/test_joining.py`.
