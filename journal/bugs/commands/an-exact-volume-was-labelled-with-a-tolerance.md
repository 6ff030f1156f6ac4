---
summary: A job that was solved exactly by default labelled its volume with a tolerance of 0.1
status: fixed
release: 0.3.0
---

# A job that was solved exactly by default labelled its volume with a tolerance of 0.1

- **Found by:** a lead of an independent retest of that choice, run by a model.
- **Cause:** The labels were written down before the choice was made.
- **Fix:** The volume and the report take the tolerance from the job as it was solved, as they do the axis. The stored specification keeps the one that was asked for.
- **Cost:** Such a job's empty draft is made a second time.
- **Test:** `test_such_a_volume_is_labelled_as_exact`.
