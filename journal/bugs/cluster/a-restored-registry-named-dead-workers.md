---
summary: A registry that was restored under running nodes named dead workers, and the job stood still
status: fixed
release: 0.3.0
---

# A registry that was restored under running nodes stopped a job for good

- **Found by:** the independent test of the operator's tools, run by a model.
- **How it showed:** etcd was backed up during a job, the nodes were restarted, and etcd was then restored. All nodes were up, but the job never iterated again,
  and its command gave up after 120 s each time.
- **Cause:** A worker posted its address only as it started. The restore brought back those of dead workers, so no election found a free one.
- **Fix:** A worker that waits for an epoch compares its posted address every 5 s, and ends if it differs. Its agent starts a new one.
  Our first fix posted the address again. The same test pointed out that a worker that was paused across `--restart` would then rejoin with its old specification.
- **Cost:** One small read of the registry in 5 s for each such worker.
- **Test:** `test_workers_that_a_restored_etcd_never_knew_finish_the_job`.
