---
summary: On a full disk, `jobs cancel` could not free it
status: fixed
release: 0.3.0
---

# On a full disk, `jobs cancel` could not free it

- **Found by:** the independent test of the operator's tools, run by a model.
- **How it showed:** It failed with "No space left on device", and the saves stayed.
- **Cause:** The cancellation had to be recorded before anything was deleted.
- **Fix:** If it can't be recorded, the named run's saves in the cluster's folder go first.
  `--restart` failed likewise, since no node could start. If the work folder takes no megabyte, it now reads the scan, checks the command and cancels its own
  job before it starts the nodes.
- **Cost:** Such a restart screens the scan twice. Every restart of a private cluster writes a megabyte.
- **Tests:** `test_cancelling_frees_a_disk_that_is_too_full_to_record_it` and `test_a_restart_makes_room_on_a_disk_that_the_jobs_saves_have_filled`.
