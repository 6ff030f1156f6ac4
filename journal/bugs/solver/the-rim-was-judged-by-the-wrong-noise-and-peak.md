---
summary: Air passed for a wide sample behind a scintillator, and a light plate passed for air beside dense grains
status: fixed
release: 0.3.0
---

# Air passed for a wide sample behind a scintillator, and a light plate passed for air beside dense grains

- **Found by:** an independent test of `recon`, run by a model.
- **How it showed:** With noise that is spread over a pixel, a faint sample that fits lost its floor at zero in silence (41% off, against 18%), or was stopped after the solve.
  And a plate that absorbs 6%, with solder in its middle, came out as two skins around a void: 0.24 to 2.6 times its density.
- **Cause:** The rim counted as shaded above 4% of the peak, plus its noise. That noise came from neighbouring pixels, which a scintillator makes alike. And the peak was the grains'.
- **Fix:** The noise of the rim's means is measured on lines four pixels apart. An attenuation of over 0.02 that lasts, in the rim and inside it, is a shadow whatever the peak.
  Where both sides are cut anyway, the edges are listed as before, since stored jobs' ids hold them.
- **What failed:** Differences between the lines alone took a sample's curvature for noise, and missed cut edges in 111 of 1,500 simulated scans. The estimate is now also held
  to how far the rim goes below zero, which only noise does, and counts only from 1.6 times the plain one. That leaves 16 verdicts changed, all at 24 or 48 pixels.
- **Limits:** A plate that absorbs under 2%, and under 4% of the peak, still passes for air: a drifting beam gives the same frames. TV's scale still follows the noise between neighbours.
- **Cost:** A scan whose air is over 2% darker than its flats is solved as a wide one. Under `--slices all` it then has no floor, and reads 0.90 of its density
  where it read 0.97, as an independent retest found. Keeping the floor for such rims was tried and undone: the next retest found that it erased two thirds of the
  contrast of a true plate's voids, and the notice on its density. The frames can't tell the two apart, and that harm is the greater.
- **Test:** `tests/lamino/test_survey.py`.
