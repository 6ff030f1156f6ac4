---
summary: On a full disk, `cluster down` stopped nothing
status: fixed
release: 0.3.0
---

# On a full disk, `cluster down` stopped nothing

**Found by** the second independent test of the operator's tools, run by a model.

**Cause.** It wrote its order to the registry before it turned to the processes on its own machine.

**Fix.** If the order can't be written, it kills this machine's nodes, and says so if others remain. **Cost.** None.

**Test.** `test_down_stops_this_machines_nodes_though_the_registry_takes_no_writes` in `tests/cluster/test_damaged_folders.py`.
