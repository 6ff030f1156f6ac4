---
summary: A mosaic that had lost slices was reported as written, even under --overwrite
status: fixed
release: 0.7.0
---
# A damaged mosaic was called written

**Found by** an independent test, which a model ran.

**How it showed.** The command printed "wrote" and exited with 0, and Zarr's readers took the missing slices for zeros.

**Cause.** It asked only whether the volume had this mosaic's labels.

**Fix.** It must also have all of its files, or the command says so. With `--overwrite` it is always blended again. `recon` makes the same check before it reports a volume that was finished while it was away.

**Cost.** Repeating a mosaic with `--overwrite` takes the time of the blend.

**Tests.** `test_a_mosaic_that_has_lost_a_slice_is_written_again_if_asked`.
