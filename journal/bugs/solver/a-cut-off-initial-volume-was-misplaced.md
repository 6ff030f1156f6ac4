---
summary: A volume with fewer slices than it was written with is refused
status: fixed
release: 0.5.0
---
# A cut-off initial volume was misplaced

**Found by** an independent test of parameter files, batches and warm starts, which a model ran.

**How it showed.** A TIFF volume that lacked its last 6 of 16 slices was placed 3 slices off.

**Cause.** The slices that were there were centred.

**Fix.** `Volume.check_slices` compares their number with the volume's own label, for `--initial`, `report` and `compare`. Filling with zeros was rejected: it would hide a failed copy.

**Tests.** `test_a_volume_that_has_lost_slices_is_refused`.
