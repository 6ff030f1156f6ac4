---
summary: A job that finished on other machines left a save on the earlier ones, and nothing named it
status: fixed
release: 0.3.0
---

# A job that finished on other machines left a save on the earlier ones, and nothing named it

**Found by** an independent test of the operator's tools, run by a model, on real Slurm.

**Cause.** The next allocation's nodes replace the roster's rows, so nothing remembered those machines. The work folder then goes, and no node ever runs for it there again.

**Fix.** Each machine notes its folder in the registry. A finished job and `jobs cancel` name the folders that they could not reach.

**Still open.** They are not deleted. Deleting them at the hand-off would leave the save on one disk, the work folder's. And a later job on those machines
can't tell a finished job's work folder from one that was moved or isn't mounted.

**Tests.** `test_the_saves_on_an_earlier_allocations_machines_are_named`. `test_and_deleted` is expected to fail.

**Cost.** Not timed by itself. [This release's fixes](../../decisions/code/what-each-release-cost.md) were timed together.

**A failed attempt.** We deleted the local saves after each hand-off. `test_and_deleted` then passed, but `test_a_damaged_copy_in_the_work_folder_is_made_again` lost its save. That is worse than files that stay, so it was undone.

**After a move to another file system, no fix is possible.** Copy a work folder, and then either delete the original or rename it. The copy and the local disks are the same in both cases, and in the second the original still needs its saves.
