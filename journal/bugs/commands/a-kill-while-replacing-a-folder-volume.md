---
summary: A kill while `--overwrite` replaced a TIFF or Zarr volume left nothing at `--out`
status: fixed
release: 0.3.0
---

# A kill while `--overwrite` replaced a TIFF or Zarr volume left nothing at `--out`

**Found by** the independent test of deletions, run by a model. The old volume lay in the hidden draft, which `jobs cancel` then deleted.

**Cause.** A folder can't be renamed over another, so there were two renames.

**Fix.** The two are swapped in one step (`RENAME_EXCHANGE`). A swap, unlike a rename, can be repeated, and a second would bring the old volume back:
so the new one is first claimed by a rename that only one caller can make, and a later epoch fences both names. Where the file system can't
swap, the old volume steps aside under a visible name, which nothing deletes.

**Cost.** None.

**Test.** `test_a_kill_after_any_rename_leaves_a_volume_that_cancelling_spares` in `tests/scans/test_volume_target.py`.
