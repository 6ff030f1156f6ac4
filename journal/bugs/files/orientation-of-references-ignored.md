---
summary: Flats were applied mirrored or transposed, against what they declared
status: fixed
release: 0.5.0
---
# The flips and axes of flats and darks were ignored

**Found by** an independent test of reading scans, which a model ran.

**How it showed.** Rings put a volume 36% off when the flats' NXtomo file declared other flips than the scan, and 31% off when a square 2-D flat had `axes="x:y"`.

**Cause.** Flips were read only for the scan's own file, and `axes` only for 3-D datasets.

**Fix.** A file of flats or darks that declares other flips is refused, as TIFF files were. One that declares none is still taken to be stored like the scan. `axes` count for single frames. Square references without `axes`, beside transposed frames, stop the run.

**Tests.** The last two in `tests/scans/test_declared.py`.
