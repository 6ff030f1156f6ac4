---
topic: Bugs
summary: A closed client's small results go with their shard, and its evicted keys don't return; both are still open
---
# A closed client's keys can be lost

Both only cost hits. Their tests in `tests/cache/test_flushed_results.py` are expected to fail.

- **Found by:** reviews of the fixes for flushed results, run by models.
- **Results of up to 4 KB** lie only with their keys, so they go when that node's cache process ends (`test_a_closed_clients_results_outlast_the_restart_of_another_node`).
  Listing them with the client's own node passed that test. But the node then kept a descriptor and a mapping for each such client, and `test_closed_clients_leave_no_descriptors_and_few_mappings_behind` failed, so it was undone.
  The node would have to copy them out of the arena, within its memory and without holding up lookups.
- **Keys that a shard has evicted** are published again only when the ring changes, although their results are still there (`test_a_closed_clients_keys_return_once_their_shard_has_memory_again`). No fix was tried.
