---
summary: Resuming on fewer nodes kept the others' copies, and could fill a disk that had held the job
status: fixed
release: 0.3.0
replaced: The others' copies now go with the first save, by [copies-across-failure-domains](../../decisions/saving/copies-across-failure-domains.md)
---

# Resuming on fewer nodes kept the others' copies, and could fill a disk that had held the job

- **Found by:** an independent test of the operator's tools, run by a model.
- **How it showed:** After `--nodes 8`, SIGTERM and `--nodes 2` on a disk of 40 MB, the job never saved again and could not write its volume.
- **Cause:** The two nodes made copies of their own, and only a running agent deletes old packs.
- **Tried and undone:** Before a private cluster or a launch started, its command renamed the other nodes' packs to nodes that lacked them. That mended the case, and a retest with 90 kills lost nothing.
  But seeds 45 to 47 of the fault campaign then broke "intact copies". Its checker may only have failed to follow such a move. We did not establish that, and didn't change the checker.
- **Not built:** Having the leader delete there after each commit. Four copies of the loaded save would still lie on the disk until then.
- **Test:** `test_fewer_nodes_take_over_the_others_saves`.
