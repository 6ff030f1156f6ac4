---
summary: With angles in sectors, only the cached solve shortened its step
status: fixed
release: 0.3.0
---

# With angles in sectors, only the cached solve shortened its step

**Found by** the independent test of the solver, run by a model: 7 sectors of 20 views, 0.3° apart,
ended 1.1 to 1.7% from `--no-cache`. `step-size.md` has the mirror image, where rounding hid the sign.

**Cause.** The estimate was 0.68 of the norm. TV held the exact solve together, and the cache's noise
set off the sign that starts a measurement. The test for doubtful angles saw only bunches narrower
than a pixel.

**Fix.** The norm is also measured if the gaps between angles are markedly uneven, at any scale, or
the arc is under 29°. Of 2,500 random geometries that still go unmeasured (sectors, jitter, graded
and overlaid angles) the least estimate was 0.83 of the norm, and FISTA is stable down to 0.75. For
those, a sign no longer changes a step that the measurement shows to be stable. That is evidence
and no proof; always measuring would add 14% or more to every job.

**Cost.** 11 to 40 exact iterations, and a wide state, for such scans.

**Test.** `tests/recon/test_settled_step_and_tv.py`.
