---
summary: `flush()` said True after a cache process had restarted, or while only this client avoided one
status: fixed
release: 0.3.0
---

# `flush()` said True after a cache process had restarted, or while only this client avoided one

**Found by** independent tests of the clients, run by a model. Another node found 39 to 43 of 60 flushed results. Only hits were lost.

**Causes.**

- A restarted cache process has the same port and no keys. Clients learnt of that only from the registry, so late, or never while it was down.
- A client takes a shard off its ring after a second's silence. It then published where no other client looked.

**Fix.** Answers to `Publish` and `Report` end with a random number of the process's own. When that changes, the client sends its keys and its list again, as when the registry tells it. And a flush succeeds only on a ring of all the cache processes that are listed as up. One that returns after the client has closed still [hides its share](joining-nodes-lose-closed-results.md).

**Cost.** A flush of results over 4 KB always asks the client's own node. With the registry down and a node dead, `flush()` stays False, and closing takes a quarter of a second longer.

**Tests.** `test_flush_notices_a_restarted_cache_process_without_the_registry` and `test_flush_is_false_while_this_client_alone_avoids_a_shard`.
