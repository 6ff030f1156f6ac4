---
summary: Under --work-dir, each command looks in the other's folder
status: fixed
release: 0.5.0
---
# recon missed a batch's save

**Found by** an independent test of parameter files, batches and warm starts, which a model ran.

**How it showed.** With `work-dir` in a shared parameter file, `recon` started from zero, and the batch's saves stayed for good.

**Cause.** A batch uses a folder within `--work-dir`, and `recon` that folder itself.

**Fix.** Each takes the other's folder if only that has an unfinished job for its outputs. One layout for both would have orphaned stored jobs.

**Tests.** `test_recon_and_a_batch_find_each_others_saves_in_a_work_folder`.
