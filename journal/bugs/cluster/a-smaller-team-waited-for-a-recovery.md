---
summary: A running job follows a smaller --nodes at once, from a new save
status: fixed
release: 0.5.0
---

# A smaller `--nodes` waited for a recovery

- **Found by:** an independent test of saves, which a model ran.
- **How it showed:** A command that joined a running job with fewer `--nodes` freed none of them.
- **Cause:** Only elections and spares read that setting.
- **Fix:** The leader treats the surplus like nodes that drain: it saves, and ends the epoch by plan.
- **Test:** `test_a_later_command_with_fewer_nodes_frees_the_others`, now on real nodes.
