---
summary: `--save-format tiff` or `zarr` with `--overwrite` deleted an HDF5 volume that had no suffix
status: fixed
release: 0.3.0
---

# `--save-format tiff` or `zarr` with `--overwrite` deleted an HDF5 volume that had no suffix

**Found by** the independent test of files, run by a model.

**Cause.** A file at `--out` was only checked for being an HDF5 volume, whatever was to be written.

**Fix.** A volume replaces only one of its own format.

**Cost.** None.

**Test.** `test_a_volume_never_replaces_one_of_another_format` in `tests/scans/test_volume_target.py`.
