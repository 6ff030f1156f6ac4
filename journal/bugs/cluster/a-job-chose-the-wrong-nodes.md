---
summary: A team leaves out nodes that would make it offload, and takes the nodes with the fewest jobs
status: fixed
release: 0.5.0
---

# A job chose the wrong nodes

- **Found by:** an independent test of 0.4.0, which a model ran.
- **How it showed:** A node with `--memory 225M` joined two without a limit. All three offloaded, and iterations took 2.2 to 2.8 times as long. And of two jobs with
  `--nodes 2`, the second queued for the first two nodes while two others were idle.
- **Cause:** A team was the first nodes that could hold the job at all.
- **Fix:** `team_choice` decides for the queue and for elections. Nodes with the fewest jobs come first. Up to half of a team is given up to stay in memory.
- **Cost:** An election reads the queue if the job can't use all nodes.
- **What remains:** Where small nodes are needed, nobody checks that the others' disks can take the offloaded state. A node whose disk can't is left out then.
- **Tests:** two in `tests/recon/recovery/test_changing_nodes.py`.
