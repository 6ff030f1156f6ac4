# The first copy of a 0.2.0 work folder to run claims the saves in `NEARHIT_DATA_DIR`, and may delete the original's

The independent test of the fixes for copied folders, run by a model, ran this release on a copy with `--restart`. The original could no longer resume. **It is not fixed.**

0.2.0 named the folder of local saves after the cluster's secret, which a copy shares. Neither that folder, the roster nor the job's specification says where the work folder was, so the original and its copy hold the very same bytes. We considered treating every such folder as a copy. Then each ordinary upgrade would leave a whole save on every machine for good. Once this release has run in the original, copies are told apart.

Test, expected to fail: `test_a_copy_does_not_claim_the_saves_that_an_earlier_release_left`.
