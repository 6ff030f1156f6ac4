---
summary: After a kill just as the volume was named, the same command said that it already exists
status: fixed
release: 0.3.0
---

# After a kill just as the volume was named, the same command said that it already exists

- **Found by:** the check of promises, run by a model: 42 of 80 reruns after a power cut.
- **How it showed:** The volume was right, but the command ended with an error.
- **Cause:** The report was not synced, and without it the job was not collected. It also counted as collected before the
  nodes were stopped, and an interruption removed the work folder.
- **Fix:** A finished job is collected even without its report, with a notice. It counts as collected only as the
  command's last step, and the work folder stays until then.
- **Cost:** A kill after that step, while the summary is printed, is the same as a command that has finished.
- **Tests:** `test_a_volume_is_collected_after_a_power_cut_took_its_report`, and
  `test_a_command_that_is_ended_after_its_job_is_done_finishes`.
