---
summary: A job resumed, and a batch skipped, after the file's pixel mask or the job's length had changed
status: fixed
release: 0.7.0
---
# The files mask and a changed length were not compared

**Found by** an independent test, which a model ran.

**How it showed.** A job that was resumed after its file's `pixel_mask` was filled in came out 10.5% off, and a batch's skipped volume 27%. A volume that `jobs set` had cut to 3 iterations was skipped by a batch that asked for 300.

**Cause.** The mask was kept out of ids so that older batches would be found, and a matching id was never compared further. An id also stays the same when a job is steered.

**Fix.** [Every field of a scan's layout counts](../../decisions/job/comparing-requests.md) unless it is exempted. A batch compares the volume's iterations, and under `--iterations auto` a steered volume says so.

**Cost.** Scans with a mask, flips, dated flats or a declared instrument get new ids. Their stored jobs are found by comparison.

**Tests.** `tests/recon/command/test_scan_identity.py` and `test_a_volume_whose_job_was_steered_is_not_skipped`.
