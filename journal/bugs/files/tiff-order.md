---
summary: TIFF names were sorted into an order that contradicted the angles
status: fixed
release: 0.3.0
---

# TIFF names were sorted into an order that contradicted the angles

- **Found by:** the independent test of files, run by a model.
- **How it showed:** Names with falling or negative angles gave the mirror image, a counter that wrapped a rotated
  volume, and unpadded decimals or day-first dates a shuffled one.
- **Cause:** Runs of digits were sorted as whole numbers, and the names were never compared with the angles.
- **Fix:** Decimals and dates that have only one reading sort by value. If the names hold the angles in another order
  than the list, or a counter seems to have wrapped, the run stops, and `--skip-angles 0` confirms the order of the
  names. Pairing files with angles by name was rejected: a counter can equal the angles by chance, and a list may have
  been reversed on purpose.
- **Found later,** by another such test: times of day that pass midnight rolled the scan, and a table whose lines named or
  numbered the files in another order gave the mirror image. Both now stop the run in the same way (`angle_rows.py`).
- **And again,** from that test's leads:
  - A table's file names were only recognised letter for letter, so spaces, another suffix or other padding hid a wrong
    order. They are now matched by the series' pattern, and the counter of any one series of names is read as a counter.
  - That first took a folder or a sample of a like name for the file, as an independent retest found. The match that names the most files now counts.
  - A row index that a data frame adds outranked a column headed `frame`. It is now the other way round.
  - A 12-hour clock that passes one o'clock rolled the scan, and a number that counts down beside a time mirrored it.
    Both stop the run, unless the names spell the angles.
  - A table whose only counter falls, under a heading such as `step`, stays refused: a table sorted backwards is the same file.
- **Cost and limits:** A counter of under four digits, with a falling or shuffled list of the same whole degrees, is
  asked about too. A new order changes the job's id, through the frames' digest or the files' stamp.
- **Test:** `tests/scans/test_tiff_names.py`.
