---
summary: A standing node's cache and a job could each fill their part of `--memory`, and exceed it together
status: fixed
release: 0.3.0
---

# A standing node's cache and a job could each fill their part of `--memory`, and exceed it together

An independent review of the manual, by a model, found that `--cache-memory` lies within `--memory`, but that admission gave a job all of the latter.

Taking the cache's quarter from every job was rejected: most nodes' caches are empty, and `plan`'s figures would no longer be accepted. The cache's results can be computed again, so it is the cache that gives way. Each worker holds a link to its node's cache process, on which it has claimed its memory (`recon/worker/cache_claim.py`). That process shrinks its index and its clients' quotas to what the claims leave. A claim ends with its link, so a killed worker leaves none behind, and it is made again if the cache process restarts. The worker never waits for it.

The former failing case asked that admission subtract the cache. It was replaced by one on a real node, since that was the rejected design.

**Cost.** Beside a job that needs all of a node's memory, users' own solvers get no hits there.

Test: `test_a_nodes_cache_gives_way_to_a_job_and_comes_back`.
