---
summary: Declared exposures, flips, image keys and the sense of rotation were dropped
status: fixed
release: 0.3.0
---

# Declared exposures, flips, image keys and the sense of rotation were dropped

- **Found by:** the independent test of files, run by a model. The image key and the rotation's `vector` were leads from
  a review.
- **How it showed:** With `--flat-path`, an image key in another group, or a dangling `count_time`, volumes were 85 to
  89% off. An `image_key` beside `/exchange/data` was ignored, and a rotation about (0, −1, 0) was read like one about
  (0, 1, 0), which mirrors the volume.
- **Cause:** The detector was taken to be one group, found from the key, and named flats were looked up only as Data
  Exchange's. `file.get` hides dangling links.
- **Fix:** Every group that holds the frames may declare, for projections, flats and darks alike. A dangling declaration
  stops the run, unless its option overrides it. A key beside the frames is always used. Angles about a reversed axis
  are negated, with a note.
- **Cost and limits:** The job's id covers angles, flips and the beam's corrections, so only the scans that were misread
  get a new one. Whoever made up for a reversed axis by negating the tilt must now give the true one.
- **Test:** `tests/scans/test_found_declarations.py`.
