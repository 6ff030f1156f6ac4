---
summary: The order in which frames were stored decided whether a sample counted as wide
status: fixed
release: 0.3.0
---

# The order in which frames were stored decided whether a sample counted as wide

- **Found by:** an independent test of `recon`, run by a model.
- **How it showed:** A ribbon in eight interlaced turns, stored in the order taken, was 36% off with exit status 0. The same frames, sorted, were 0.8% off.
- **Cause:** The survey took every sixteenth part of the file. In such a scan those frames all face one way, so it never saw the shadow leave the detector.
- **Fix:** Where those frames leave a wider gap than need be, it takes frames at even angles. An even sweep is surveyed as before, and a large job's id still holds the
  same frames, so sound stored jobs resume. A stored job that missed a cut edge has another id now, and so starts afresh.
- **Cost:** Up to 16 more frames are read, in such scans only.
- **Test:** `tests/recon/volumes/test_order_and_arc.py`.
