---
topic: Bugs
summary: Faults that damage a solve's entries wait for its first hit
---

# Faults struck before the first hit

- **Found by:** an independent test, which a model ran.
- **How it showed:** The fault tests missed four planted bugs, which skip the checksums of planes or leave their total unmended.
- **Cause:** `flip_arenas` and `flip_scratch` struck after 8 iterations. Under [the low limit](one-low-limit.md), none of the first 24 has a hit.
- **Fix:** Both go on until the history has a hit. Two cached scenarios also kill the leader after that point.
- **Cost:** Those faults leave fewer of a scenario's 80 iterations to the next.
- **Tests:** `tests/faults/test_planted_bugs.py`.
