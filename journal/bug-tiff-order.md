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
- **Cost and limits:** A counter of under four digits, with a falling or shuffled list of the same whole degrees, is
  asked about too. A new order changes the job's id, through the frames' digest or the files' stamp.
- **Test:** `tests/scans/test_tiff_names.py`.
