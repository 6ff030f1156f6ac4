---
summary: A saved job started from nothing if its folder was moved or mounted elsewhere
status: fixed
release: 0.3.0
---

# A saved job started from nothing if its folder was moved or mounted elsewhere

- **Found by:** the independent test of the operator's tools, run by a model.
- **How it showed:** The same command began at iteration 0 without a notice, and the old state stayed for good.
- **Cause:** The output's absolute path is in the id.
- **Fix:** In a private cluster a job also matches if all else is equal, its output lies in the same place relative to
  the work folder. At first [a copy was excepted](a-copied-project-started-afresh.md).
- **Cost:** Jobs of earlier releases stored no folder, and resume only under their old path.
- **Tests:** `test_a_job_resumes_in_a_folder_that_has_moved`.
