---
summary: One dead or stalled disk under the cluster's folder stopped every recovery
status: fixed
release: 0.3.0
---

# One dead or stalled disk under the cluster's folder stopped every recovery

**Found by** the independent test of saves (a dead disk) and the review of root causes (a stalled one), both run by models.

**How it showed.** After one node's disk died, every other worker crashed with EIO in each election.

**Cause.** `shared_stores` listed every node's folder, whether or not a pack was missing, and let any error through.

**Fix.** The folders are asked only for packs that no live node holds. Each is listed in a thread of its own, and one that fails, or takes
more than 5 s, counts as empty. A store's own listing still raises, since fencing depends on it.

**Cost.** A thread for each folder and look.

**Test.** `tests/state/test_dead_folders.py`.
