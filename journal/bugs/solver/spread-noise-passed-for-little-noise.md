---
summary: Behind a scintillator, a noisy scan passed for a clean one, and a faint feature changed by 14%
status: fixed
release: 0.3.0
replaced: Its cap, by [one-rule](../../decisions/reuse/one-rule.md)
---

# Behind a scintillator, a noisy scan passed for a clean one, and a faint feature changed by 14%

- **Found by:** an independent test of `recon`, run by a model. Our own search with blurred frames then gave 10.2% on one of 160 scans.
- **Cause:** The noise is measured between neighbouring pixels. A spread of 0.7 to 1.5 pixels hides two thirds to nine tenths of it. So the limits for noisy scans did not act,
  and TV, which follows that figure, damped errors less than the cap assumes.
- **Fix:** Two flats show how far the noise is spread (`scans/prepare/noise_spread.py`). The cap follows the whole noise, and is at most 0.6 of the usual one. The reported scan
  changes by 0.8%, and 141 blurred ones by 3.1% at most. TV is left as it was, so that exact volumes don't change.
- **What failed:** Measuring the spread in the projections. A clean, textured sample gives the same ratios as a blur of 0.7 pixels.
- **Limits:** A scan that is already normalised, or has one flat, is judged by its neighbours as before. So is a job that an earlier release began.
- **Cost:** About 5 points of hits behind a scintillator, and most of them where such a scan is also very noisy.
- **Test:** `tests/recon/volumes/test_spread_noise.py`.
