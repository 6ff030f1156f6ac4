---
summary: A call to the disks that the epoch's end cancels never fails the job
status: fixed
release: 0.5.0
---

# A crash just before a load failed the job

- **Found by:** an independent test of the jobs' records, which a model ran.
- **How it showed:** A node died as an epoch began, and the job failed with "the save was cancelled". Its save stayed.
- **Cause:** An epoch's end cancels its calls to the disks with `SaveDelayed`. The load turned that into a recovery, but the look at the manifest before it did not.
- **Fix:** `SaveDelayed` ends only the epoch, wherever it is raised.
- **Test:** `test_a_failure_just_before_the_load_does_not_fail_the_job`.
