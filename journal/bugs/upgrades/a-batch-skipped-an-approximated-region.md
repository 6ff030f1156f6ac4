---
summary: A region that 0.4.0 had approximated passed for the exact one.
status: fixed
release: 0.5.0
---

# A batch skipped an approximated region

**Found by.** An independent test of the operator's tools, which a model ran.

**How it showed.** After the upgrade, a batch with `--region` said "skipped". The volume was 3.8% from a fresh one.

**Cause.** The two requests have one identity, so that 0.4.0's jobs resume. Nothing looked at the label `coarse_voxel`.

**Fix.** An earlier release's approximated region is another volume, which needs `--overwrite`. A job that was resumed after the upgrade gave a notice, and its volume is still accepted.

**Test.** `tests/recon/command/test_same_request.py::test_a_region_that_was_approximated_in_silence_is_not_the_exact_one`.

**A regression.** An independent test, run by a model, found that such a resumed job failed at every rerun of its batch. It had kept 0.4.0's labels, which lack `release`.
An approximated region is now labelled with the release that began it. The test is `test_a_resumed_approximation_is_labelled_for_the_next_batch`.
