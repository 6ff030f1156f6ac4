---
summary: `info` and `plan` screened a sample of a large scan, and missed what `recon` then mended
status: fixed
release: 0.3.0
---

# `info` and `plan` screened a sample of a large scan, and missed what `recon` then mended

Found by a review by a model. For a scan over 16 MiB in which a small block goes dark in five views, `info` showed no mend, and `recon` left those views out.
`plan` missed a block that blinks, so its least `--memory` lacked the room to fill that gap.

**Cause.** Both asked for the quick screening that trials use, which never looks for outages.

**Fix.** They screen as a job does.

**Cost.** Each reads the whole scan once, and `info` twice if it finds a fault that stops a job.

**Tests.** tests/scans/test_summary.py and `test_plan_counts_a_gap_that_only_some_views_show`.
