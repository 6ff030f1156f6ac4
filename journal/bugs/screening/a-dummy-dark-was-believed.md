---
summary: Darks of one value passed for measured ones and left the volume too light; every such dark is now asked about
status: fixed
release: 0.7.0
---

# A dummy dark was believed

- **Found by:** an independent test, which a model ran.
- **How it showed:** A frame of ones in place of darks left volumes 11 to 28% too light, with status 0. A stack of zeros did too, if the flats' variance was within 5% of their mean.
- **Cause:** Any dark that wasn't zero was believed, and zeros were believed on a guess that the detector counts photons.
- **Fix:** Darks whose every frame has one value are no measurement, and the run asks (`dark_questions.ask_if_missing`). They count once an option names them, or if they are an array that a program gave,
  a level in the file's field for the offset, or belong to flats without any noise. Copies of one measured flat no longer pass for those.
- **Not chosen:** A tighter test of the flats' variance. Dark current has shot noise, so such a camera's flats are exactly a photon counter's, and so are those of a gain of 1.03 with an offset of 3%.
- **Cost:** A photon counter whose darks are all zero is asked once, and `--dark-path none` answers for a beamtime. An earlier release's unfinished job can't be asked, so its zeros stand if its flats' variance is their mean; doubting those failed four tests of sound jobs. Of the 2,766 tests of scans, 22 had such sound scans, and now give the answer.
- **Tests:** `tests/scans/test_missing_darks.py`, and the dummy dark in `tests/recon/upgrade/test_released_0_6_0.py`.
