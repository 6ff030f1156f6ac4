---
summary: TIFF files that options named as the flat and the dark still counted as projections
status: fixed
release: 0.6.0
---

# Files that were named as references also counted as projections

**Found by** a review by a model, with the layout of a laboratory's scanner: one dark and one flat, in the projections' folder.

**How it showed.** With names of their own (`di000000.tif`), the folder was refused as more than one series. Numbered like the projections, they shifted every angle by two steps.

**Cause.** The folder was sorted by the words in its names, and the options were read only afterwards.

**Fix.** The files that `--flat-file-name` and `--dark-file-name` stand for are never projections, by whatever link they are named. A sub-folder that holds only such files is no rival for the projections, and their numbers are no holes in the series.

**Rejected.** Taking those files out before the folder is sorted. A role goes by the words that set a name apart, so the darks that remain in a shared folder of references would no longer be known as darks.

**Tests.** `test_files_that_options_name_are_no_projections` and the next, in `tests/scans/test_tiff_names.py`.
