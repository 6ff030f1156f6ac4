---
summary: A command with the checks on resumed, joined or collected a `--no-checks` job
status: fixed
release: 0.3.0
---

# A command with the checks on resumed, joined or collected a `--no-checks` job

- **Found by:** the independent tests of saves, scans, deletion and the operator's tools, each run by a model.
- **How it showed:** A tilt 10° off gave a volume and exit status 0, after an earlier command with `--no-checks`.
- **Cause:** The checks were not in the job's id, and a settled geometry was never examined again.
- **Fix:** They are in the id, and are compared with the stored request of an earlier release's job. The other job keeps
  its state, and a notice says how it differs. A job of 0.1.0, which had no checks, still resumes as promised, and now
  says that it is unchecked.
- **Tried or rejected:** Examining again on a resume would have missed joining and collecting.
- **Cost:** Adding or dropping `--no-checks` starts a new job.
- **Tests:** `test_a_checked_command_does_not_collect_an_unchecked_volume`, and
  `test_an_option_that_matters_makes_another_job`.
