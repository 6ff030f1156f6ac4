---
summary: A very large `--tv-weight` drifted by 2 to 19%, even with no hits
status: fixed
release: 0.3.0
---

# A very large `--tv-weight` drifted by 2 to 19%, even with no hits

**Found by** the independent test of the solver, run by a model.

**Cause.** One count of TV's 16-bit dual was as large as a gradient step, so both solves followed its
rounding. Call the weight times noise over peak the strength: 0.016 by default at 10⁴ photons. Long
solves also had a second fault, from a strength of 1: over 3,000 iterations hits changed faint
contrast by 15%, against 0.8% without them. At 0.2 they changed it by 1.1%.

**Fix.** A new job is refused above a strength of 3, with the largest weight that it may have (about
180 at 10⁴ photons). Above 0.25 nothing is reused. Rescaling the dual would have changed the meaning
of saved states. A stored job with a larger weight may still resume.

**Test.** `tests/recon/test_settled_step_and_tv.py`.

**Cost.** Not timed by itself. [This release's fixes](../../decisions/code/what-each-release-cost.md) were timed together.
