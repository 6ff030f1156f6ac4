---
summary: An NXtomo sample's declared translations were ignored, which left the volume 44 to 59% off without a word
status: fixed
release: 0.4.0
---

# An NXtomo sample's declared translations were ignored

- **Found by:** a model's reading of the NXtomo definition against our reader.
- **How it showed:** random moves of ±2 pixels ended 44% from the right volume, and a stepped helix of 12 rows 59%, both with exit 0.
- **Fix:** the translations become each view's shift (`scans/translations.py`). Those two scans now end 0.2% and 0.5% off.
- **Why the frames are asked:** NeXus fixes the stage's axes, but not the direction of the detector's rows and columns. Older writers put z up, and a declared
  pixel size may be the camera's. A fixed convention would double the error whenever it is wrong. So the image's moves between neighbouring views are regressed on the
  declared ones, and each factor must come out as −1, 0 or 1. Second differences are used, since an off-centre sample moves its image steadily as it turns.
- **Limit:** a perfectly smooth helix has no second differences, so it stops and asks for `--shifts-file`.
- **Test:** `tests/scans/test_instrument.py`.
