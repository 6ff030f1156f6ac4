---
summary: Results that flush had confirmed could not be found by other clients, in eight ways
status: fixed
release: 0.5.0
---
# Flushed results were invisible

**Found by** two independent tests, run by a model, on standing clusters (the first five rows), and their reading of the code. `flush()` gave True, and a fifth to all of the results never hit on another node.

| Cause | Fix | Cost |
|---|---|---|
| A shard whose memory a `recon` job had claimed evicted each key, and answered that it was done | Its answers count its evictions. When that grows, a flush asks what it lacks and sends that again, as does each minute's renewal. A node without cache memory is no shard | `flush()` is False while a shard has no room |
| Four dead copies filled every answer | A client names the arenas and nodes that it can't fetch from, and searches pass over those | A reader misses once for each dead arena |
| A writer with an old roster sent keys to the old shards | A flush reads the roster first. Readers look for strays every ten seconds, on all nodes | `flush()` is False without the registry |
| With `per_location=False`, each client scaled the index's grid by its own tolerance | All use the grid for 0.1 | At the very edge of a tolerance of 0.2, 0.3 or 0.5, 98, 92 or 60% of random keys are found, where 99.7% were |
| With no node up, an empty ring counted as shared | It doesn't | |
| A shard dropped strays before their new shard had them | It drops them once told that they have arrived | |
| A mirror kept a key whose removal it had missed | It forgets a key that fails | |
| A shard that restarted or left took closed clients' keys with it | The node that holds their results hands the keys over again | |

Removing the dead copies' keys was considered and not done. A reader can't tell a node that is gone from one that it alone can't reach, and would remove live keys.

**Still open.** A closed client's results of up to 4 KB exist only beside their keys, so they go with their shard.

**Tests.** `tests/cache/test_flushed_results.py`. `test_flush_notices_a_restarted_cache_process_without_the_registry` expected True without a registry.
It now expects False, and still that every result arrives.
