---
summary: A client that connected just after its node had died kept a sixteenth of its memory for good
status: fixed
release: 0.3.0
---

# A client that connected just after its node had died kept a sixteenth of its memory for good

The independent test of the cache's fixes, run by a model, found 57 hits of 200 where 0.2.0 had 197.

The fix for [a paused cache process](paused-cache-lifts-the-memory-limit.md) gave a new client a sixteenth until its node answered, and a dead node never does. Once the roster marks that node as down, the client has its own limit, like any client without a node. It costs nothing.

Test: `test_a_client_whose_node_had_just_died_gets_its_own_limit_back`.
