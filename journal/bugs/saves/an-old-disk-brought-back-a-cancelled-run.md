---
summary: A node that returned with an old disk sent a job back to a cancelled run's save
status: fixed
release: 0.3.0
---

# A node that returned with an old disk sent a job back to a cancelled run's save

- **Found by:** independent testing by a model.
- **How it showed:** A job was cancelled in its third epoch and forgotten. The same command saved iteration 960, a node returned with a backup of its disk, and the job resumed from 360.
- **Cause:** A run on the disks counts as later than the recorded one if its epoch is higher. But a job without a record began again at epoch 0.
- **Fix:** The registry keeps the latest epoch of any job that it has forgotten, and new records start there. That number can be lost with the registry, so a recorded run also
  stays if its save is whole and at least as far on.
- **Cost:** One more registry key. On a standing cluster a new job's first epoch is no longer always 1.
- **Test:** `test_an_old_disk_does_not_bring_back_a_cancelled_run`.
