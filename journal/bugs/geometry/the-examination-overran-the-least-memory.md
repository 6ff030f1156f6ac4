---
summary: The examination of a small scan took up to 23 MiB more than the least `--memory`
status: fixed
release: 0.3.0
---

# The examination of a small scan took up to 23 MiB more than the least `--memory`

- **Found by:** an independent retest, run by a model.
- **How it showed:** At a least of 187 MiB, a node's processes held up to 210 MiB. Three tests of memory failed on one machine.
- **Causes:** Two imports that came with other fixes: NumPy in every agent (13 MiB), and SciPy in every examination (13 MiB at its peak). And the plan allowed 62 MiB of arrays,
  where a half turn takes 70, a band of 32 × 512 pixels 86, and one of 16 × 1024 pixels 166. Smoothing a spectrum takes a matrix that grows with the square of the width.
- **Fix:** Both imports are gone, and the plan counts arcs and that matrix.
- **What failed:** Raising the plan alone. The least went up by 30 MiB, which refused limits that 0.2.0 had kept.
- **Cost:** A small arc's least rises by up to 17 MiB. An independent retest by a model found that it rises by up to a third for a few rows of a wide detector,
  even if nothing is examined: two rows of 2048 need 716 MiB, and used 547. We kept the safe figure.
- **Tests:** `test_an_agent_does_without_numpy`, and those of the examination in `tests/recon/room/test_memory.py`.
