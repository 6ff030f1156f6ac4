# On a full disk, `jobs cancel` could not free it

- **Found by:** the independent test of the operator's tools, run by a model.
- **How it showed:** It failed with "No space left on device", and the saves stayed.
- **Cause:** The cancellation had to be recorded before anything was deleted.
- **Fix:** If it can't be recorded, the named run's saves in the cluster's folder go first.
- **Cost:** `--restart` still needs room to start its nodes, so cancel first.
- **Tests:** `test_cancelling_frees_a_disk_that_is_too_full_to_record_it`.
