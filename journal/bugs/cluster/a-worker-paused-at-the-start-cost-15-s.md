---
summary: A worker that was paused when its job was submitted held the job up for 15 s, not 5
status: fixed
release: 0.3.0
---

# A worker that was paused when its job was submitted held the job up for 15 s, not 5

**Found by** an independent retest, run by a model.

**Cause.** A worker that has posted no address may be starting, or its agent may not have heard of the job, so the first election waits 15 s for it.

**Fix.** The election asks the agent whether a signal has stopped it, and then waits 5 s. A shorter wait for all would leave out healthy workers that load slowly from NFS.

**Cost.** One more question to the agent of a worker that is late.

**Test.** `tests/recon/recovery/test_paused_at_the_start.py`.
