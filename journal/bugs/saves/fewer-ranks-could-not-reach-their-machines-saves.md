---
summary: Fewer ranks could not reach the saves on their own machine
status: fixed
release: 0.3.0
---

# Fewer ranks could not reach the saves on their own machine

**Found by** the independent test of saves, run by a model.

**How it showed.** With `NEARHIT_DATA_DIR`, four ranks were killed, and two on the same machine advised `--restart`.

**Cause.** Each rank has the folder `HOST-INDEX`, and nobody served those with higher indices. A single task ignored them all.

**Fix.** Before its node starts, a rank moves the packs of its share of the unclaimed folders into its own (`cluster/launch/local_disks.py`).
From then on they are ordinary copies, which are counted, repaired and collected. Only reading the folders would have left them there for good.

**Cost.** A link for each pack. A single task keeps its saves in the work folder, and so copies them.

**Test.** `test_fewer_ranks_find_the_saves_on_their_machine` in `tests/recon/recovery/test_stop_signal.py`.

**A leak in that fix**, found by a second such test: a pack whose twin the heir already held stayed in the unclaimed folder for good. A node that deletes a run now
does so in all of that work folder's folders on its machine. The test is `test_fewer_ranks_leave_no_saves_on_their_machine`.
