---
summary: A job that a loss left short of memory failed, and now waits for the node
status: fixed
release: 0.7.0
---

# One lost node failed a job at its least memory

- **Found by:** an independent test, which a model ran.
- **How it showed:** Eight nodes had exactly the plan's least `--memory`, and one was killed and started again. The job failed for lack of 1 MiB, and stayed so with all nodes up.
- **Cause:** Fewer nodes need more each. The election waited for nodes that are down only if no epoch had just ended.
- **Fix:** It also waits after a failure, if the job would fit with those nodes. A private cluster gets no nodes back, so its job still fails at once.
- **Cost:** If the node never returns, the job keeps its place and says that it waits, until you add a node or cancel it.
- **Test:** `test_a_team_that_a_loss_has_left_too_small_waits_for_the_node`.
