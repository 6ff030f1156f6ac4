---
topic: The cache across nodes
summary: Clients reach nodes directly over a bounded pool, and each job's index lies on a tenth of the nodes
---

# Sharing in a large cluster

Past 16 nodes every request crossed up to four relays, and a client found 2 to 5% of another node's results.
With direct links it finds 98 to 99.9% on 17, 64 and 1,000 nodes (`benchmarks.cache.found`).
