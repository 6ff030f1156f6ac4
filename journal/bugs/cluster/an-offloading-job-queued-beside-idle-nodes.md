---
summary: A job that offloads in any case starts on idle nodes
status: fixed
release: 0.5.0
---

# An offloading job queued beside idle nodes

- **Found by:** an independent test, which a model ran.
- **How it showed:** On four nodes with `--memory 250M`, the second of two jobs with `--nodes 2` waited for memory on a node where nothing solved.
- **Cause:** Beside any other job, the queue demanded the memory for full speed, which those nodes never have.
- **Fix:** Such a job waits only for what other jobs' teams hold.
- **Cost:** It starts with 64 MiB less for each other job's spare worker.
- **Tests:** `test_jobs_that_offload_in_any_case_start_on_idle_nodes`.
