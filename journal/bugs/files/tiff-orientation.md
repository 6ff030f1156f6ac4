---
summary: TIFF's Orientation tag was ignored
status: fixed
release: 0.3.0
---

# TIFF's Orientation tag was ignored

- **Found by:** the independent test of files, run by a model.
- **How it showed:** Codes 2 to 4 gave mirrored or upside-down volumes, 79 to 85% off.
- **Cause:** The tag was never read.
- **Fix:** Codes 2 to 4 are undone like NXtomo's flips, which are in the job's id. Other codes, and files that disagree,
  stop the run. `--flip` overrides all tags.
- **Cost and limits:** Within a stack, only the first page's tag is read.
- **Test:** `tests/scans/test_tiff_names.py`.
