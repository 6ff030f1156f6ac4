---
summary: A lost run's save gets its copies before a running job goes over to it
status: fixed
release: 0.5.0
---

# A job went over to a save that one disk held

- **Found by:** an independent review, which a model ran.
- **How it showed:** One holder of a lost run's save returned, and the job went over to that save. If that node crashed before the copies were restored, the job waited, though the save that it had left was whole.
- **Cause:** Going over asked only that the save be in reach.
- **Fix:** Its copies are restored first. If the holder is lost meanwhile, the job stays with its own run. If no disk has room, it goes over in any case, since the further save wins.
- **Rejected:** Going back to the displaced run. That would resume from an earlier iteration than the one that was shown as saved.
- **Cost:** The job goes over later, by the time of one copy.
- **Test:** `test_a_job_outlasts_the_lone_holder_of_the_save_that_it_has_gone_over_to`.
