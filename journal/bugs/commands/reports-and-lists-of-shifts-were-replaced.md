---
summary: A report without figures replaced the full one, and two jobs with parts shared one list of shifts
status: fixed
release: 0.7.0
---
# Reports and lists of shifts were replaced

**Found by** an independent test, which a model ran.

**How it showed.** After a restore of the registry, a batch replaced a scan's report by one without its misfit. Two scans with `--align --out-on-nodes --out v.h5` left only the second one's `v.shifts.txt`.

**Cause.** The rebuilt report was written like any other. A list knew a volume in parts only by the name of `--out`.

**Fix.** A report without figures leaves one with the same job, volumes and parameters alone. A volume in parts is known as `NAME@JOB`.

**Cost.** None.

**Tests.** `tests/recon/command/test_lost_figures.py` and `test_two_jobs_with_one_name_keep_their_own_lists_of_shifts`.
