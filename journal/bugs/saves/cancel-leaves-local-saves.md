---
summary: `jobs cancel` left a launcher job's saves on the local disks
status: fixed
release: 0.3.0
---

# `jobs cancel` left a launcher job's saves on the local disks

- **Found by:** the independent test of the operator's tools, run by a model.
- **How it showed:** It said "cancelled", and every pack stayed, even on its own machine.
- **Cause:** Deleting was left to nodes that need never return.
- **Fix:** It deletes the saves of nodes that are down wherever this machine reaches them, and names the other folders.
  A retest found that this missed nodes that were all killed at once, and so are still listed as up. It now asks them.
- **Cost:** Up to 2 s, if a node is silent.
- **Tests:** `test_cancel_deletes_the_saves_that_it_can_reach_and_names_the_rest` and `test_cancel_deletes_the_local_saves_of_killed_ranks`.
