---
summary: An untilted solve with a blur has extra slices at both ends, which are not written
status: fixed
release: 0.5.0
---

# The detector's blur joined a frame's top to its bottom

**Found by.** An independent test of scans and instruments, which a model ran.

**How it showed.** With `--detector-blur 1`, the last slices of an untilted pillar read 0.57, 1.74 and 0.79 of its density, with status 0.

**Cause.** The model's rows repeat after the slab's thickness when there is no tilt, and the blur acted over that period.

**Fix.** Such a slab gets a rim of 6 sigma plus 3 slices at each end. The frames are continued over it and faded out, and it is not written. The last slices read 1.00, in backprojections and regions too. Slight tilts get the rim as well: at 3° the end slices went from 97% off to 25%. It costs those slices' time and memory.

**Test.** `tests/recon/volumes/test_options_together.py`.
