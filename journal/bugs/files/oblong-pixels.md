---
summary: Pixels that were declared oblong were recorded as cubes
status: fixed
release: 0.3.0
---

# Pixels that were declared oblong were recorded as cubes

- **Found by:** the independent test of files, run by a model.
- **How it showed:** With `y_pixel_size` twice `x_pixel_size`, `element_size_um` was [1, 1, 1].
- **Cause:** Only the width was read.
- **Fix:** The run stops if they differ by over 1%, since a tilt or a roll assumes square pixels too. `--pixel-size`
  overrides the file.
- **Cost and limits:** An untilted scan of oblong pixels needs that option, and its slices' spacing is then the user's
  to correct.
- **Test:** `test_oblong_pixels_are_refused` in `tests/scans/test_found_declarations.py`.
