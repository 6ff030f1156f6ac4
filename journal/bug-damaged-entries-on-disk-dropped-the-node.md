# An entry that its disk had damaged rolled `recon` back and cost the node its place

The independent test of clients, run by a model, flipped bytes in the file of held inputs under `--memory` (5 of 5 runs).

Two fixes met. The pager's new checksums raised before the entries' own could turn the damage into a miss.

Dropping the pager's checksums for entries was rejected: an old page, after a lost write, passes the checksums that lie in it. The pager still verifies all, but tells the entries instead of failing, for the held inputs, what owners owe and the total. Every plane is then computed again. As in memory, damage to the total that shows only during the step still rolls back. It costs nothing.

The split operator's exchange of row counts also no longer uses mpi4py's pickling `allgather`, which that test noticed by reading.

Test: `test_entries_that_their_disk_has_damaged_are_misses`.
