---
topic: Bugs
summary: The views' spectrum decides on declared fringes, however few flats there are
---

# Scans with under three flats were doubted for fringes

**Found by.** An independent test of [an earlier fix](bug-declared-fringes-passed-in-silence.md), which a model ran.

**How it showed.** A sound volume was doubtful whenever its file declared an energy and a distance, and was normalised or had one flat.

**Cause.** Without three flats, the views were not looked at.

**Fix.** They always are. The views' own estimate of the noise would not do alone, since fringes raised it from 0.06 to 0.47. So it is bounded by seven times a single flat's roughness, and that fringed scan is still doubted. The message no longer asserts that there are fringes, and says how to accept the volume.

**Still open.** Normalised frames have no such bound, so their weak fringes can pass for noise, as in 0.4.0. Absorbing grains of 2 or 3 pixels are still doubted where a distance is declared. That keeps the volume, whereas silence gave wrong ones.

**Test.** `tests/recon/test_fringes_or_noise.py`, with an expected failure for each.
