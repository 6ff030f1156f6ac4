---
summary: One node of an earlier release took a job alone, and never delivered the volume
status: fixed
release: 0.3.0
---

# One node of an earlier release took a job alone, and never delivered the volume

**Found by** the independent test of the operator's tools, run by a model.

**Cause.** The messages had changed, but the protocol's version had not.

**Fix.** The version is 2, and a node's row states it. `recon` calls each node whose row has another, with that version's greeting, and refuses the cluster
if one answers. The rows alone won't do: those of a stopped cluster must not block its upgrade, and neighbours mark a node down that they can't talk to.

**Cost.** None.

**Test.** `test_a_running_node_of_another_release_is_named_and_a_stale_row_is_not` in `tests/wire/test_damage.py`.
