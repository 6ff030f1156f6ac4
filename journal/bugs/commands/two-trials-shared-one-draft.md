---
summary: A second trial deleted a running one's slices, or mixed its own with them
status: fixed
release: 0.3.0
---

# A second trial deleted a running one's slices, or mixed its own with them

- **Found by:** an independent review, and a test of the operator's tools, both by models.
- **How it showed:** With two trials of one kind and one `--out` at once, the first failed, or its slices were the other's.
- **Cause:** Both used the hidden folder `.unfinished`, which each emptied in case a killed trial had left it.
- **Fix:** A trial locks its folder, and a second one is refused. Separate drafts would not do, since one result replaces the other anyway.
- **Cost:** None. On a file system without locks, trials go on unguarded.
- **Test:** `test_a_second_trial_leaves_a_running_one_alone`.
