---
topic: Bugs
summary: A node that drained while others stayed is not waited for
---

# Retired nodes counted against a majority

- **Found by:** an independent test of 0.4.0, which a model ran, from reading the code.
- **How it showed:** Once half of a cluster's nodes had been replaced, a job whose save was out of reach would wait without end.
- **Cause:** The job starts again only if most nodes are back, and the roster forgets none.
- **Fix:** A node whose drain has moved its copies says so in its last row, and is not counted.
- **Rejected:** Leaving out every drained node. After all had drained together, the first one back would be a majority.
- **A first version raced:** the row that said `draining` could be published after the last one. The agent now waits for that thread.
- **Cost:** An optional field in the roster's rows.
- **Tests:** `test_the_last_resort`, and `test_a_drain_that_cannot_move_its_copies_fails_and_names_the_job`.
