---
topic: Bugs
summary: A job that finished on other machines left a save on the earlier ones, and nothing named it
---

# A job that finished on other machines left a save on the earlier ones, and nothing named it

**Found by** an independent test of the operator's tools, run by a model, on real Slurm.

**Cause.** The next allocation's nodes replace the roster's rows, so nothing remembered those machines. The work folder then goes, and no node ever runs for it there again.

**Fix.** Each machine notes its folder in the registry. A finished job and `jobs cancel` name the folders that they could not reach.

**Still open.** They are not deleted. Deleting them at the hand-off would leave the save on one disk, the work folder's. And a later job on those machines
can't tell a finished job's work folder from one that was moved or isn't mounted.

**Tests.** `test_the_saves_on_an_earlier_allocations_machines_are_named`. `test_and_deleted` is expected to fail.

**Cost.** Not timed by itself. The changelog gives what this release's fixes cost together.
