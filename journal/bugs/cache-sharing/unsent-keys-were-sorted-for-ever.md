---
summary: While no shard answered, a client's thread took 40% of a core to retry its keys
status: fixed
release: 0.7.0
---

# Unsent keys were sorted for ever

**Found by** an independent test, which a model ran. The solver's own steps took 1.7 times as long.

**Cause.** Each round took, sorted and requeued the whole backlog.

**Fix.** Keys wait with their silent shard until it answers or leaves the ring. The thread then takes 2%.

**Cost.** None.

**Test.** `tests/cache/test_limits_of_lookups.py`.
