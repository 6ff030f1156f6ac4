---
summary: Sound TIFF scans were refused
status: fixed
release: 0.3.0
---

# Sound TIFF scans were refused

- **Found by:** the independent test of files, run by a model.
- **How it showed:** Frames with thumbnails, `scan.tif` continued in `scan_1.tif`, three flats as tifffile saves them,
  and any scan whose folder held our own TIFF volume.
- **Cause:** Every page counted as a frame, a name without a number was a series of its own, planes were taken for
  colour, and folders named `*.tiff` for frames.
- **Fix:** Reduced pages are skipped, an unnumbered stack leads its series, planes that tifffile describes as an array
  are frames, and our volumes and trials are passed over.
- **Cost and limits:** None.
- **Test:** The last three tests of `tests/scans/test_tiff_names.py`.
