---
summary: A changing beam that is followed in very noisy air can be about 0.3% off in its level, which matters beside a faint sample
status: open
release: 0.6.0
---

# Noisy air gives the beam a wrong level

- **Found by:** a model, in measuring [plain air](../../decisions/reading/asking-about-the-beam.md).
- **How it shows:** Of 1,200 simulated scans under a changing beam, 39 keep an error of over 2% of their mean attenuation, mostly 2 to 11%. Most are plain shapes, and many are faint.
- **Cause:** In those that were traced, the course was right and the level was not. It comes from a few patches, which hold the flats' noise, a weak fringe or a little of the sample.
- **Tried:** Choosing patches by their noise, lightness or number, holding the air to the flats beside it, and a least precision for air. Together they left the figures above.
- **Not tried:** Measuring the level over all pixels outside the sample's outline, in place of patches.
- **Test:** an expected failure in `tests/scans/test_screening_beam_evidence.py`.
