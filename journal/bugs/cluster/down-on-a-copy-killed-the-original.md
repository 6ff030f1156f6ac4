---
summary: `cluster down` on a copy of a cluster's folder killed the original's nodes
status: fixed
release: 0.3.0
---

# `cluster down` on a copy of a cluster's folder killed the original's nodes

**Found by** the independent test of the operator's tools, run by a model.

**Cause.** The copy's roster lists the original's processes, and they hold the locks that it names.

**Fix.** A node's row names the folder that it serves. `down` spares a node of this machine whose folder is another one that still holds a cluster.
Only this machine's nodes are ever killed, so paths needn't agree between machines; and a folder that was renamed under its nodes still stops them.

**Cost.** None.

**Test.** `test_down_on_a_copy_leaves_the_original_running` in `tests/cluster/test_strangers.py`.
