---
summary: Two scans in one folder were merged
status: fixed
release: 0.3.0
---

# Two scans in one folder were merged

- **Found by:** the independent test of files, run by a model.
- **How it showed:** `sample1_0000.tif`… and `sample2_0000.tif`… with `--angle-step` gave a blend, 40% off. So did one
  series saved as both `.tif` and `.tiff`.
- **Cause:** Every number and the suffix were masked when files were grouped.
- **Fix:** With `--angle-step`, a counter that starts again stops the run. A list with an angle for each file settles
  it. Two files of one stem are always refused.
- **Stacks** that each make a whole turn stop the run too.
- **Cost and limits:** Two half turns whose counter runs on, or that are one stack each, have the very names and counts
  of one full turn. So screening stops where the frames jump after half a turn (`test_two_half_turns_of_different_samples_are_no_full_turn`);
  none of 600 sound scans did. A job now screens every view, also of a large compressed scan. It needs 16 views.
  With 16 to 30, it caught 764 of 1,500 pairs, and stopped none of 1,500 sound scans. The names alone show nothing, so `test_two_scans_of_one_stack_each` still fails for half turns.
- **Test:** `test_two_scans_in_one_folder` in `tests/scans/test_tiff_names.py`.
