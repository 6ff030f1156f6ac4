---
summary: A run is cancelled as unsaved only if every disk has answered
status: fixed
release: 0.5.0
---

# A run counted as unsaved while its disks were away

- **Found by:** an independent review, which a model ran, from reading the code.
- **How it showed:** With a record from before the first save, and the holders down, `cancel_if_unsaved` cancelled the run, which lets them delete its save.
- **Cause:** It asked only the nodes that were up.
- **Fix:** Every node must answer, unless the command itself began the run and has seen no save.
- **Cost:** While a node is down, a resumed run that fails without a save stays listed until `jobs cancel` or `--restart`.
- **Tests:** `test_a_run_is_not_cancelled_as_unsaved_while_a_disk_is_away`.
