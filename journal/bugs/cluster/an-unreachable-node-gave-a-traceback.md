---
summary: `recon --cluster` ended in a traceback if the last node's name or network was out of reach
status: fixed
release: 0.3.0
---

# `recon --cluster` ended in a traceback if the last node's name or network was out of reach

**Found by** the independent test of the operator's tools, run by a model.

**Cause.** The command found its own address from the route to that one node, and caught nothing.

**Fix.** It tries each node, and names one and the cause if it can reach none.

**Cost.** None.

**Test.** `test_a_command_needs_a_route_to_only_one_node` in `tests/wire/test_damage.py`.
