---
summary: A backprojection off centre assumed that every view has its opposite
status: fixed
release: 0.3.0
---

# A backprojection off centre assumed that every view has its opposite

- **Found by:** an independent test of `recon`, run by a model.
- **How it showed:** With the axis 5% off the middle and 240°, a uniform matrix varied by 22 to 29%. The first 180° of the same file gave 4%. Farther off centre it was up to 76%.
  Untilted trials of 180° to 360° counted the directions that were seen twice double.
- **Cause:** An offset scan shares each ray between a view and its opposite. The scan was taken for one with up to 125° missing, which suits the iterative misfit only.
- **Fix:** A view without its opposite counts whole, and twice if untilted, with its margin filled as for a wide sample. Against a detector that holds the whole shadow,
  the error is now 2 to 10% untilted. Untilted trials weigh views over half a turn.
- **What failed:** Doubling those views without a filled margin was worse than before, at a gap of 5°. So gaps of up to 10° are left as they were.
- **Cost:** Such a backprojection takes a wider grid and the margin's small solve.
- **Test:** `tests/recon/volumes/test_order_and_arc.py`.
