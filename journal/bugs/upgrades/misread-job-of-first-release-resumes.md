---
summary: A job that 0.1.0 began on a misread scan was resumed
status: fixed
release: 0.3.0
---

# A job that 0.1.0 began on a misread scan was resumed

- **Found by:** the independent test of the operator's tools, run by a model.
- **How it showed:** With flats of a longer exposure, or a new `--bright-ratio`, the volume was 58% from a fresh run's.
- **Cause:** The job was matched by the scan's fingerprint without mends, and the mends were then dropped.
- **Fix:** It is taken only if screening changes nothing. Otherwise it is stopped with its saves kept, and a new job
  starts and says why.
- **Cost:** Such a job's iterations are done again.
- **Tests:** `test_a_job_whose_scan_was_misread_starts_afresh`.
