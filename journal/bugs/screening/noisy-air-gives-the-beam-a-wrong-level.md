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
- **Partly mended:** A group forms around the clearest patches, so it is too bright. Unless the flats show its level, that is now the median of all patches that are as still and within 2%.
  Those 1,200 scans went from 40 wrong to 22, and 720 fresh ones from 16 to 18, with both new ones just over the limit. Under a strong flicker on a decay, 180 scans went from 17 to 4.
- **All pixels outside the outline** were [tried later](../../decisions/reading/a-second-measure-of-the-air.md), and now raise a question where they disagree.
- **Test:** an expected failure in `tests/scans/test_screening_beam_evidence.py`.

## A strong flicker hides plain air

- **Found by:** an independent tester, a model. It is a regression.
- **How it shows:** With wide, clean air and a flicker of 3 to 5% rms, 3 of 5 scans are asked about their beam. The offered `--beam changing` then gives 0.87, 1.04 and 1.09 times the density. 0.5.0 gave 0.99 unasked, and `--air` is right.
- **Cause:** Air must match the flats within at most 3% in the one view beside them (`_offset_beside_the_flats`). The fit then takes a single view's beam for the flats'.
- **Fix:** Under a flicker, the beam at the flats' time comes from a line through as many views as bring its error to 0.4%, and at most half of them (`air.Trend`). A single flat's own flicker no longer counts either.
  The fit takes its view of known beam by the same line. Merely raising the limit would have let [light plates](a-light-plate-taken-for-air.md) pass for air; now a bright first view doesn't excuse a plate of 6% any more.
  Where the line's slope may be chance, the mean of those views is taken, which halves the error. The rule on the outermost columns had the same fault, and uses the same trend.
- **Gain:** On 180 scans with a flicker of 2.5 to 6% on a decay of 10%, 19 were followed rightly and 6 wrongly; now 61 and 4. With a plate of 5% over the whole frame, 37 took it for air, and now 4.
- **Tests:** those of a flicker in `tests/scans/test_named_air.py`.
