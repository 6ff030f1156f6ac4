---
summary: A client of 64 MB grew by up to 660 MB, since its queues kept evicted entries
status: fixed
release: 0.7.0
---

# Queues kept evicted entries

**Found by** an independent test, which a model ran. It put small results faster than it could announce them.

**Cause.** The queues for the shards and for the node held whole entries, and were pruned only after a round. The locations that had bypassed the cache were all remembered too.

**Fix.** The queues hold ids (`remote/backlog.py`), and at most 16,384 removals wait. No more bypassed locations are remembered than could be followed. 200,000 puts now add 90 MB, against 79 without a cluster, and 600,000 locations 22 MB in place of 247.

**Cost.** A removal that is dropped leaves a key in its shard, which costs a miss.

**Test.** `tests/cache/test_limits_of_lookups.py`.
