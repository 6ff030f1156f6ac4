---
summary: An entry that its disk had damaged rolled `recon` back and cost the node its place
status: fixed
release: 0.3.0
---

# An entry that its disk had damaged rolled `recon` back and cost the node its place

The independent test of clients, run by a model, flipped bytes in the file of held inputs under `--memory` (5 of 5 runs).

Two fixes met. The pager's new checksums raised before the entries' own could turn the damage into a miss.

Dropping the pager's checksums for entries was rejected: an old page, after a lost write, passes the checksums that lie in it. The pager still verifies all, but tells the entries instead of failing, for the held inputs, what owners owe and the total. Every plane is then computed again. It costs nothing.

**The first version gave a wrong volume.** It forgave damage to the total in any step that computed all planes afresh. But such a step writes the total and reads it back unchecked. The independent test of the fix, run by a model, got a volume 8.9% off from a lasting bad spot. Damage to the total is now forgiven only while it is checked before a step. During the step it costs the node its place, as before.

The split operator's exchange of row counts also no longer uses mpi4py's pickling `allgather`, which that test noticed by reading.

Tests: `test_entries_that_their_disk_has_damaged_are_misses` and `test_a_lasting_bad_spot_under_the_total_is_never_computed_on`.
