---
summary: A sample's pixel size in an unlisted unit was replaced by the camera's
status: fixed
release: 0.3.0
---

# A sample's pixel size in an unlisted unit was replaced by the camera's

- **Found by:** the independent test of clients and files, run by a model.
- **How it showed:** 50 "nanometre" at the sample and 6.5 µm at the detector were recorded as 6.5 µm.
- **Cause:** The spelling was not listed, and an unreadable size fell through to the next place.
- **Fix:** Spellings are made from prefixes. The first size that a file states decides, and none is recorded if its
  units are unknown.
- **Cost and limits:** None.
- **Test:** `test_the_samples_pixel_size_is_never_the_cameras` in `tests/scans/test_found_declarations.py`.
