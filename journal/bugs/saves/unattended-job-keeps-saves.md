---
summary: A job that finished without its command kept its saves for up to a minute
status: fixed
release: 0.3.0
---

# A job that finished without its command kept its saves for up to a minute

- **Found by:** the independent test of clusters, run by a model.
- **How it showed:** The packs stayed for 53 to 55 s.
- **Cause:** Only the command, or the sweep of every minute, deleted them.
- **Fix:** The guard of idle saves reads a run's record as soon as its job stops being active, and now deletes what the
  record allows.
- **Cost:** None.
- **Tests:** `test_a_job_that_finishes_unattended_deletes_its_saves`.
