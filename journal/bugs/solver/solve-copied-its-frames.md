---
summary: `solve` converts frames as it reads them, and rounds shifts as a job does
status: fixed
release: 0.5.0
---

# `solve` copied its frames, and kept more decimals of its shifts than a job

**Found by.** An independent test of the solver and its interface on arrays, which a model ran.

**How it showed.** Under `memory="300M"`, float64 frames or a view in sinogram order took 844 MiB. With shifts of nine decimals, `solve` and `recon` differed by 5e-6.

**Cause.** The whole stack was converted to float32 outside the limit. Only the command rounded shifts.

**Fix.** Frames and `initial` are checked and converted a part at a time, so the solve takes 94 MiB, and an h5py dataset stays on disk. Both interfaces round given and found shifts alike.

**Test.** `tests/arrays/test_instrument_options.py`.
