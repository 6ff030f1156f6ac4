---
summary: `flush()` said True while a node that indexes the results was paused
status: fixed
release: 0.3.0
---

# `flush()` said True while a node that indexes the results was paused

**Found by** independent testing of the clients, by a model. A quarter of the results stayed invisible for over 3 s, until that node was marked down.

**Cause.** A flush waited only until nothing was left to send. It asked no shard that had been told earlier.

**Fix.** Every shard that holds the client's keys must answer in the flush's round.

**Cost.** One empty message to each of those shards in each round of a flush.

**Test.** `test_flush_is_false_while_a_shard_that_was_told_earlier_is_paused`.
