---
topic: Bugs
summary: A region that 0.4.0 had approximated passed for the exact one.
---

# A batch skipped an approximated region

**Found by.** An independent test of the operator's tools, which a model ran.

**How it showed.** After the upgrade, a batch with `--region` said "skipped". The volume was 3.8% from a fresh one.

**Cause.** The two requests have one identity, so that 0.4.0's jobs resume. Nothing looked at the label `coarse_voxel`.

**Fix.** An earlier release's approximated region is another volume, which needs `--overwrite`. A job that was resumed after the upgrade gave a notice, and its volume is still accepted.

**Test.** `tests/recon/test_same_request.py::test_a_region_that_was_approximated_in_silence_is_not_the_exact_one`.
