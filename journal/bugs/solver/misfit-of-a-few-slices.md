---
summary: An untilted run of a few slices reported a misfit near 1
status: fixed
release: 0.3.0
---

# An untilted run of a few slices reported a misfit near 1

**Found by** the independent test of scans, run by a model: 0.939 with `--slices 8`, and 0.042 for the same rows chosen with `--start-row`.

**Cause.** The misfit's pixels were spread over all detector rows, and those of unsolved rows counted as unexplained.

**Fix.** Untilted, they are spread over the solved rows. The kept pixels then carry their first row, so that a resumed job of an earlier
release, which kept other pixels, reports no misfit instead of a wrong one. Only masking the old lattice would have left 8 rows of 2,048 without a pixel.

**Cost.** None.

**Test.** `tests/recon/volumes/test_misfit.py`.
