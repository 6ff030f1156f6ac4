---
summary: One kept `copy=False` result kept all of its closed client's memory
status: fixed
release: 0.3.0
---

# One kept `copy=False` result kept all of its closed client's memory

**Found by** the independent test of the cache, run by a model.

**Showed as** 798 MB held after 8 solves under a limit of 128, for 2 MB of results. Now 106, which is the last arena, that the
node still serves.

**Cause.** The result is a view of the arena's one mapping.

**Fix.** Every reader's mapping holds a shared lock on the arena. If results are alive at `close`, a thread waits until all
readers have gone, the node included, and then frees every other page; each result's pages go when it does. Freeing at `close`
would lose what should outlive the client, and asking the node to do it would leak if the node died. After a `fork`, results are
no longer freed singly, since the other process may use them.

**Cost.** A thread and a descriptor for each such client, while its node serves the arena.

**Test.** `tests/cache/test_client_memory.py`: the first two.
