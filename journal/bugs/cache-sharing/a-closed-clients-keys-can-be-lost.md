---
summary: A closed client's node keeps its small results whole, and offers its keys again when a shard regains memory
status: fixed
release: 0.5.0
---
# A closed client's keys could be lost

Both only cost hits. Their tests are in `tests/cache/test_flushed_results.py`.

- **Found by:** reviews of the fixes for flushed results, run by models.
- **Results of up to 4 KB** lay only with their keys, so they went when that node's cache process ended (`test_a_closed_clients_results_outlast_the_restart_of_another_node`).
  A closing client now sends them whole to its own node, where they count in its memory and need no mapping. That costs one local request for 256 results. A client that crashes can't, so its small results still go with their shard.
  - **Failed:** listing them with the node as large ones are. It then kept a descriptor and a mapping for each such client, and `test_closed_clients_leave_no_descriptors_and_few_mappings_behind` failed.
- **Keys that a shard had evicted** for a job's memory were published again only when the ring changed (`test_a_closed_clients_keys_return_once_their_shard_has_memory_again`).
  A shard now says how many it had evicted when its memory last grew, and nodes offer their departed clients' keys again when that sum rises. A shard that is simply full doesn't raise it, or old keys would evict new ones without end.
