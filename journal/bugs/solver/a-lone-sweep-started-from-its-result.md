---
summary: A sweep replaces its initial volume last
status: fixed
release: 0.5.0
---

# A lone sweep started from its result

- **Found by:** an independent test, which a model ran.
- **How it showed:** On one node, a sweep whose `--initial` was one of its outputs was killed between the renames. The rerun's volumes were 3 to 13% from the undisturbed ones.
- **Cause:** The initial volume was replaced first, and one node has no save.
- **Fix:** That volume is named last, so it is gone only once all the results are there.
- **Tests:** `test_a_sweep_replaces_its_initial_volume_last`.
