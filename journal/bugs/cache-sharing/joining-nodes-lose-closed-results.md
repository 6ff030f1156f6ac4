---
summary: Results of a client that has closed are lost when nodes join
status: fixed
release: 0.3.0
---

# Results of a client that has closed are lost when nodes join

**Found by** independent testing of the clients, by a model. Of 200 results, 145 were found after two nodes had joined two. Only hits are lost.

**Cause.** When the ring changes, a live client sends its keys to their new shards. Nobody does so for one that has closed.

The same happens when a cache process that was listed as down returns after the client has closed: 39 to 43 of 60 were found.

**What failed.** We let each lookup also ask the next shard on the ring, which owned the bucket before a join. After two nodes had joined two it found only 47 of 60, since the next one is often new too, and it doubles every search. We undid it. The node that keeps such a client's arena would have to publish for it, but cache processes don't know the roster.

**Fix.** A client whose lookups miss goes round the job's present and likely former shards, and tells each its arcs of the ring. The shard hands over the keys outside them,
and the client publishes those. Clients share one pass over a shard's keys.

**Cost.** 0.2% of a core until the round is done, or 5% once keys are moving. Until then those results miss. If the cluster has grown over fourfold beyond 32 nodes, some former shards are not asked.

**Test.** `test_a_closed_clients_results_outlast_the_joining_of_nodes`.
