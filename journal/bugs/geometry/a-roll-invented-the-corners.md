---
summary: Under a roll, pixels that were never measured were invented and fitted as data
status: open
release: 0.3.0
---

# Under a roll, pixels that were never measured were invented and fitted as data

- **Found by:** an independent test of `recon`, run by a model.
- **How it showed:** Untilted at a roll of 3°, the three slices at each end were 5 to 14% off. A wide plate at a roll of 20° was 14% off, against 2% without one.
- **Cause:** Turning a frame upright repeats the nearest pixel in its corners.
- **Fix:** If those corners are over 1% of the frame and may show the sample, they are filled like a detector's gaps: from a small solve that leaves them out, and then from
  two rough ones. The end slices are now 2 to 4% off, as the others are, and the plate 5%.
- **What failed:** Over an untilted half turn no other view saw those rays, and the fill gained nothing (24% against 22%). It is not made there, and the manual says so.
  An independent retest found the same beyond the overlap of an offset scan, where the fill did harm (32% against 19%). Untilted, only pixels that the opposite view saw are filled.
- **It broke** [the least `--memory`](a-found-roll-raised-the-least-memory.md), which has been mended.
- **Cost:** Such scans take the small solve and, over 128 columns, 40 more iterations and the memory of a detector with gaps.
- **Test:** `tests/recon/test_rolled_corners.py`, with an expected failure for the half turn.
