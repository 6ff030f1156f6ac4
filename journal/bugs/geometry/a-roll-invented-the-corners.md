---
summary: Under a roll, pixels that were never measured were invented and fitted as data
status: fixed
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
- **Test:** `tests/recon/volumes/test_rolled_corners.py`.

## Slices that no ray measures

On an untilted half turn the end slices stayed 22% off, and nothing said so. No fill can mend them, but the geometry alone says which they are.
The same holds for any arc, and for the far side of an offset scan.

| Option | Verdict |
|---|---|
| Crop them | A slice's number would no longer be its row's, and `--slices N` would give fewer than N. Where the frame's ends hold air, right slices would go |
| Doubt the volume | A roll of 1° on a detector of 2560 × 2160 touches 2% of the slices. Every such scan would fail |
| Name the sound ones in `measured_slices` and in a note, and stop if there is none (taken) | At rolls of 6° and -3°, each named slice is within 6% of a level scan's, the limit that filled slices are held to |
