---
summary: Faults that damage a solve's entries wait for its first hit
status: fixed
release: 0.5.0
---

# Faults struck before the first hit

- **Found by:** an independent test, which a model ran.
- **How it showed:** The fault tests missed four planted bugs, which skip the checksums of planes or leave their total unmended.
- **Cause:** `flip_arenas` and `flip_scratch` struck after 8 iterations. Under [the low limit](../../decisions/reuse/one-low-limit.md), none of the first 24 has a hit.
- **Fix:** Both go on until the history has a hit. Two cached scenarios also kill the leader after that point.
- **Also found:** Run outside pytest, the fault campaign solved its cached scenarios exactly, since only `conftest.py` kept the cache on for small jobs. Both campaigns' rigs now do.
- **Cost:** The first hit comes at about iteration 33 of 80, so a seed that began with `flip_arenas` now has it second.
  By then a team may have dropped the node that `wide_planes` slows on purpose, as in seed 348. That no longer counts as a rollback.
- **What remains:** The promises campaign's large scan has 24 iterations, and so no hits.
- **Tests:** `tests/faults/test_planted_bugs.py`.
