---
summary: The furthest whole save wins whatever its epoch, and a disk keeps it until it is passed
status: fixed
release: 0.5.0
---

# A later epoch deleted a further save

- **Found by:** an independent test of 0.4.0, which a model ran.
- **How it showed:** After a restore of the registry, spares started first and began from the scan. When the holders returned, iteration 6000 was deleted for 400. In
  another case a stray receipt of a save that wasn't whole displaced one that was.
- **Cause:** Saves were ordered by epoch, which a restored registry counts again. And a newer receipt was adopted without a look at its save.
- **Fix:** A disk drops a receipt, and its epoch's packs, only for a save that is at least as far. `Recall.catch_up` takes the furthest whole save that solves the same
  geometry, and moves the epoch past any that it passes over. A spare whose disk is ahead of the team has the record catch up at once. When a lost record is rebuilt,
  whole manifests beyond the last receipt count too, so a commit outlasts the loss of both its receipts and the registry.
- **Cost:** A disk holds both saves until one has won. A spare asks its own agent once whenever a node comes.
- **Rejected:** Waiting for absent nodes before beginning from the scan: a restored record can't be told from a crash before the first save, which must not wait.
- **What remains:** A job of 0.3.0 or earlier whose registry is lost starts again, since nothing on its disks says what it solved. Its packs stay.
- **Tests:** `tests/state/test_furthest_save.py`, `test_a_commit_outlasts_the_loss_of_its_receipts_and_of_the_registry`, and
  `test_a_team_that_began_again_goes_over_to_the_save_that_late_nodes_bring`.
