# The cache across nodes

| Entry | Summary | Release | Status |
| --- | --- | --- | --- |
| [boards](boards.md) | Clients on one machine post their keys in shared memory, and a moving chunk keeps its scout | 0.4.0 | stands |
| [chores-on-one-core](chores-on-one-core.md) | Chores stay in threads of low priority; short turns and idle priority help only if a lookup never sleeps | 0.4.0 | stands |
| [hot-shard](hot-shard.md) | Mirror a busy scope's keys in its clients | 0.1.0 | stands |
| [late-misses](late-misses.md) | A lookup brings in no pages of its arena, and what is left of late misses is mostly waiting for a core | 0.4.0 | stands |
| [not-waiting-for-the-network](not-waiting-for-the-network.md) | Measured round trips decide who waits, and requests follow a grid | 0.1.0 | Replaced: The grid, by [sharing-in-a-large-cluster](sharing-in-a-large-cluster.md) |
| [partitioning-one-large-scope](partitioning-one-large-scope.md) | A fixed grid spreads keys over the shards | 0.1.0 | stands |
| [results-that-follow-in-the-background](results-that-follow-in-the-background.md) | A moved chunk's note and result are fetched by a thread while the other chunks are computed, since two round trips don't fit in a lookup | 0.6.0 | stands |
| [sharing-a-node-among-jobs](sharing-a-node-among-jobs.md) | Equal quotas, from a referee that may die | 0.1.0 | stands |
| [sharing-in-a-large-cluster](sharing-in-a-large-cluster.md) | Clients reach nodes directly over a bounded pool, each job's index lies on a tenth of the nodes, and keys travel ahead | 0.4.0 | stands |
| [when-a-fetch-pays](when-a-fetch-pays.md) | Ask another node only if that beats recomputing | 0.1.0 | Replaced: Its rules, by [not-waiting-for-the-network](not-waiting-for-the-network.md). Prefetching was retired |
