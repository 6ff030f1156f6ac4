---
summary: The same command on a second machine said that it wrote a volume that it never got
status: fixed
release: 0.3.0
---

# The same command on a second machine said that it wrote a volume that it never got

- **Found by:** the independent test of the operator's tools, run by a model.
- **How it showed:** Two machines had their own disks at one path. Both commands joined one job and ended with status 0,
  and one kept no volume, or its old one.
- **Cause:** A command took the job's report as proof that its own `--out` was written.
- **Fix:** It checks that each volume on its own disk is that run's, and otherwise fails and says where to look.
- **Cost:** The second command has to be run again, or the volume copied.
- **Tests:** `test_a_volume_that_went_to_another_machine_is_not_called_written`.

**The first fix was wrong**, as an independent retest by a model found. It opened the volume, so the command failed and wrote no report
if a watcher had moved it, or opened it for writing. Now the evidence is the run's hidden folder, which whoever names the volume
removes. If it is gone from this machine's disk, the volume came here. Otherwise it stays, empty, until the command is run again.
The test is `test_a_volume_may_be_used_as_soon_as_it_appears`.
