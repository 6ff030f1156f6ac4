---
summary: A job that finished as its command came back began again from nothing
status: fixed
release: 0.3.0
---

# A job that finished as its command came back began again from nothing

- **Found by:** the independent test of the operator's tools, run by a model, once in 57 jobs.
- **How it showed:** The job restarted without `--restart`, and a command ended with "already exists".
- **Cause:** The command read the record afresh at each step, and submitting started a new run for any finished record.
- **Fix:** All steps go by one reading, and a new run follows only the finished run that the command saw.
- **Cost:** None.
- **Tests:** `test_a_job_that_ends_as_its_command_returns_is_collected`.
