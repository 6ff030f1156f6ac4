---
summary: A scan that changed under a job without its command blocked that command
status: fixed
release: 0.3.0
---

# A scan that changed under a job without its command blocked that command

- **Found by:** the independent test of jobs, run by a model.
- **How it showed:** The job waited for a command that could never come, and the same command was refused as its rival.
- **Cause:** The changed scan gives another id, and only a command of the same job could judge the change.
- **Fix:** A command cancels such a job, and says so, if it has the same paths and options, another stamp, no command,
  no save, and has not read the scan.
- **Cost:** Until then the job still waits.
- **Tests:** `test_a_scan_that_changed_unread_does_not_block_its_command`.
