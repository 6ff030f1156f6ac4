---
summary: A drained node names the parts of volumes and the only second copies that stay on its disk
status: fixed
release: 0.7.0
---

# A drain kept quiet about what stayed on its disk

- **Found by:** two independent tests, which models ran.
- **How it showed:** A node exited with 0 and logged nothing, though it held a finished part of an `--out-on-nodes` volume, or the only second copy of a save beside one other node.
- **Cause:** It spoke only if no node at all stayed, and looked only at saves.
- **Fix:** It logs both, with the folder to keep. The same goes for copies that would all be on one host.
- **Rejected:** Waiting, or exiting with 1. No rolling restart of two nodes could then end, nor any on a cluster that holds such volumes. Moving a part would change a path that the user was given.
- **Tests:** `test_a_drained_node_names_the_parts_of_volumes_that_only_it_holds`, and `test_a_drain_waits_until_a_solved_volume_is_saved`.
