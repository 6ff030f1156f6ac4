---
summary: A region is cut from the whole solve, unless an approximation is asked for
status: fixed
release: 0.5.0
---

# A region was 2 to 14% from the whole volume

- **Found by:** [our own measurements](../../decisions/solver/solving-a-region.md). An independent review, run by a model, counted it as a wrong answer.
- **How it showed:** `--region` wrote other values than that part of the whole volume, and said nothing.
- **Cause:** The rest of the sample was solved coarsely. But a better exterior is no cure. The backprojected residual had left 2.8 to 4%, fine voxels 14.7% in a corner,
  and the whole solve's own exterior 1 to 3%: 80 iterations don't converge in the missing cone, and a small grid takes another path there.
- **Fix:** `--region` solves the whole volume and crops it. The two small solves are kept for those who pass `--approximate-region`, whose help gives the error.
  A job that began as an approximation resumes as one, and says so.
- **Cost:** A region takes the whole volume's time and memory, up to five times as much. A job that no longer fits is told of the option.
- **Tests:** `test_a_region_is_that_part_of_the_whole_volume` and the next, in `tests/recon/volumes/test_region.py`.
