---
summary: TIFF darks among or beside the flats were neither used nor named
status: fixed
release: 0.5.0
---
# Darks in the flats' folder were dropped

**Found by** an independent test of reading scans, which a model ran.

**How it showed.** With `refs/flat_*` and `refs/dark_*`, the darks were left out as flats without beam, and the sample had 85% of its density. A folder `darks` beside the folders that were named was missed too.

**Cause.** Every file had the role of its folder. The search for unused darks looked beside files, but only inside folders.

**Fix.** If a kind is still missing, files of such a folder count by their own names. The search also looks beside folders, and among the flats.

**Tests.** `tests/scans/test_unused_darks.py`.

**Later.** An independent test, which a model ran, found that `dark_current.tif` or `AVG_dark.tif` beside `proj.tif` was passed over (0.81 of the density), since every word had to name darks. Words for averages and exposures are now ignored. Letting one word for darks suffice was undone: a retest by a model found that another sample, or the run's own output, then stopped a scan.
