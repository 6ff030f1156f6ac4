---
summary: After a power loss, a job that had finished without its command could not be collected
status: fixed
release: 0.3.0
---

# After a power loss, a job that had finished without its command could not be collected

**Found by** the independent test of the core, run by a model.

**Cause.** The report was posted, which isn't synced, and then the record was durably set to "done". The command found an empty report.

**Fix.** The report is a swapped record, written before "done". **Cost.** Three syncs at the end of a job.

**Test.** `test_a_report_outlasts_all_that_was_not_synced` in `tests/cluster/test_damaged_folders.py`.
