---
summary: A job waits for the nodes that have its memory while a cluster starts
status: fixed
release: 0.5.0
---

# A staggered start failed the job

- **Found by:** an independent test of 0.4.0, which a model ran.
- **How it showed:** After `cluster down`, a small node started 15 s before the large one. The job failed for lack of memory, and stayed failed.
- **Cause:** An election waited for a team that fits only after a drain.
- **Fix:** On a standing cluster it also waits if no worker saw the last epoch end, and the roster's nodes would have the memory.
- **Cost:** If those nodes never return, the job waits and says so, where it used to fail.
- **Tests:** `test_a_job_waits_if_the_first_nodes_to_start_lack_its_memory`.
