---
summary: Masked rows at the frame's top or bottom stopped a sound scan for its slices
status: fixed
release: 0.6.0
---

# Masked rows passed for depth

- **Found by:** an independent tester, a model, with 20 of 64 rows under `--dead-blocks`. Without the checks the volume was as good as the unmasked one.
- **Cause:** Rows at an edge are filled with the nearest measured one. That draws each feature out into a rod, which has energy at every depth. The solve leaves those rows out, but the examination didn't.
- **Fix:** The examiner crops the rows at the copy's edges that repeat one another (`checks/geometry/filled_rows.py`). Passing it the mask would have missed the rows that shifts bring in.
- **Gain:** With 15 to 40% of the rows masked, 14 of 16 plates and 9 of 59 varied scans were stopped. Now none of the plates is, and 1 of the first 40 varied ones, a half turn of 25 photons, for its tilt.
- **Test:** `tests/lamino/test_noisy_or_masked_plates.py`.
