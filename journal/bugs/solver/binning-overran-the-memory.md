---
summary: `--binning` took up to three times `--memory`
status: fixed
release: 0.3.0
---

# `--binning` took up to three times `--memory`

- **Found by:** independent testing by a model.
- **How it showed:** With frames of 2048 × 2560 and `--binning 4`, a worker peaked at 660 MiB under `plan`'s least of 224 MiB.
- **Cause:** Batches and all figures were counted in binned pixels, but frames are read and corrected unbinned.
- **Fix:** A batch is 4 MiB of unbinned frames, or one frame. The plan counts each thread's unbinned scratch, and the dark and the gain. That worker now peaks at 181 MiB.
- **Cost:** The least `--memory` of a binned scan rises by up to nine unbinned float frames, here to 381 MiB. `plan --shape` knows of no binning, so give it the scan.
- **Test:** `test_so_does_binning_a_large_detector`.
