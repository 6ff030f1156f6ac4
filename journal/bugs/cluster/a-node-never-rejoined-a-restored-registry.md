---
summary: A node never rejoined a registry that was restored from a backup
status: fixed
release: 0.3.0
---

# A node never rejoined a registry that was restored from a backup

**Found by** the independent test of the operator's tools, run by a model.

**How it showed.** A node that had been restarted since the backup stayed "down" for good, and outlived `cluster down`.

**Cause.** A restore showed only as a cursor that went back. The first nodes to notice published their rows, which took the cursor past the others'.

**Fix.** A cursor now carries a random tag of the write that led to it, and each poll checks that this write still stands. In a folder the tag is
the end of the batch's checksum. In etcd each write leaves it in one of 4,096 keys.

**Rejected.** A generation that the first node to notice writes: after `--bump-revision` nobody would notice. Reading etcd's history: it may be compacted.

**Cost.** A poll of a folder reads three bytes, and a write to etcd's roster sets one more key. A reader of etcd misses a restore if a later write has
happened to take its tag's key, a chance of 1 in 4,096 for each write before its next poll.

**Test.** `tests/cluster/test_restored_roster.py`.
