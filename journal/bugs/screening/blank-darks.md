---
summary: Blank darks displaced the real ones
status: fixed
release: 0.3.0
---

# Blank darks displaced the real ones

- **Found by:** the independent test of files, run by a model.
- **How it showed:** With half or more of the darks never filled, the real ones were left out as having seen light, and
  the volume was 14% off.
- **Cause:** Zero frames counted as blank only in a minority, since a photon counter's darks really are zero.
- **Fix:** The dimmest other dark decides. It saw light if it is half as bright as the flats or shows their pattern. It
  is an offset if its noise is not shot noise. If it could be either, and several darks agree with it or the
  flats lack a photon counter's noise, the run stops.
  Calling every zero frame blank was rejected, as it would spoil photon counters.
- **Cost and limits:** A single dark whose read noise happens to equal shot noise, in an even beam, is taken for
  lit only if the camera also gives one count a photon. Those are the very frames of a photon counter.
- **Test:** `tests/scans/test_blank_darks.py`.

**Several darks that were all zero** still passed on a camera with an offset, as an independent tester, a model, found. Since 0.6.0 the run asks about them, unless the flats show a photon counter (`tests/scans/test_missing_darks.py`).
