---
summary: After any earlier recovery, 25 recoveries from one save did not stop the job
status: fixed
release: 0.3.0
---

# After any earlier recovery, 25 recoveries from one save did not stop the job

**Found by** the independent test of the core, run by a model.

**Cause.** The election looked only when the job's total of recoveries was a multiple of 25, so it could take 49.

**Fix.** It counts those from the present save. **Cost.** None.

**Test.** `tests/jobs/test_futile_recoveries.py`.
