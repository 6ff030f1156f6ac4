---
summary: A hole in the frames shifted every later angle
status: fixed
release: 0.3.0
---

# A hole in the frames shifted every later angle

- **Found by:** the independent test of files, run by a model.
- **How it showed:** With `--angle-step`, a lost file among a few stacks, or in a series numbered in twos or by angle,
  gave volumes 40 to 51% off. So did invalid NXtomo frames, and `--skip-angles` with flats in mid-scan.
- **Cause:** A hole was seen only among many steps of exactly 1. Even steps and skipped lists counted only projections.
- **Fix:** Any step of 1.6 times a series' usual one is a hole, unless the number is a time, or a perfect counter stands
  beside it. Invalid frames amid the projections refuse `--angle-step`. A skipped list counts all frames or only
  projections as its length and `--skip-angles` show, and stops where they don't.
- **Cost and limits:** Lost first or last files can't be seen from names.
- **Test:** `tests/scans/test_tiff_names.py` and `test_angle_doubts.py`.
