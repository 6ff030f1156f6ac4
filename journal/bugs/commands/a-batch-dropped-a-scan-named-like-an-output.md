---
summary: A path is passed over only if its name and its content are those of an output
status: fixed
release: 0.5.0
---
# A batch dropped a scan named like an output

**Found by** an independent test of parameter files, batches and warm starts, which a model ran.

**How it showed.** Once `cell_10` had a name, `DIR/cell_10.5/cell_10.5.h5` vanished from every batch, with status 0.

**Cause.** Any path that began with `DIR/NAME.` counted as the batch's own.

**Fix.** The whole name must be an output's, and a folder or HDF5 file must also hold a volume or a cluster. A folder of TIFF frames that is also `--out-dir` is refused.

**Tests.** `test_a_scan_in_a_folder_that_is_named_like_an_output_is_not_dropped`, and the next.
