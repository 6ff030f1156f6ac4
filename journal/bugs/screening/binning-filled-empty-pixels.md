---
summary: Pixels that counted nothing were given light before they were averaged
status: fixed
release: 0.5.0
---
# Binning a low dose lost density

**Found by** an independent test of reading scans, which a model ran.

**How it showed.** At 4 photons a pixel, `--binning 2` gave 69% of the density, and the same counts summed beforehand 98%. The only sign was 353,368 repaired pixels.

**Cause.** Every pixel at or below the dark was filled from its lit neighbours, so that it had a logarithm. Binning and Paganin's filter average first, so that replaced the lower half of the noise with light.

**Fix.** Before either, a dim or bright pixel is repaired only if it stands out from the noise of the flats, of its frame and of its neighbours. What has no light even after averaging gets half a count, or the size of the noise about zero. A job of an earlier release is compared in its own reading with today's, and stops if they differ by 1%.

**A first attempt** took half a count from the binned frame. Beside a sharp opaque edge no bin is dim, and the shadow became half transparent.

**Cost.** Binned or filtered shadows of opaque parts are darker than before, so such stored jobs stop too.

**The flats.** Each pixel is divided by its own flat first, so flats of N photons in all lowered the attenuation by 1/N. That is now taken out, unless there is only one flat, whose noise can't be told from the pixels' gains.

**Tests.** `tests/scans/test_few_photons.py` and `tests/recon/test_earlier_solves.py`.
