---
summary: The index dropped a running job's keys after ten quiet minutes
status: fixed
release: 0.3.0
---

# The index dropped a running job's keys after ten quiet minutes

**Found by** the independent test of the cache, run by a model.

**Showed as** a consumer that hit from its mirror for ten minutes and then never again, while `flush()` stayed True.

**Cause.** Shards counted only queries and publishing as signs of life, and the publisher never learnt of the loss.

**Fix.** A client sends an empty `Publish` once a minute to each shard that holds keys of its. If one has not heard from it for
ten minutes, as after a pause, it sends everything again. Keys that a full shard evicts are still not sent again: they would only
evict others.

**Cost.** One small request a minute for each such shard.

**Test.** `tests/cache/test_homes.py`: `test_shards_hear_from_…`, `test_a_renewal_keeps_…`, `test_keys_that_lapsed_…`.
