---
summary: A signal in a launch's first second left the surviving ranks waiting for 30 s, and their roll behind
status: fixed
release: 0.3.0
---

# A signal in a launch's first second left the surviving ranks waiting for 30 s, and their roll behind

**Found by** an independent test of the operator's tools, run by a model, as a lead on real Slurm.

**Cause.** The signal kills the ranks in which Python is still starting. The others put it off, in case the local disks hold a save to hand off, and waited for the dead.
Slurm kills them after 30 s, which left `.nearhit-ranks-*` beside the output.

**Fix.** After a signal they wait 3 s for missing tasks, and then remove the roll, unless the work folder knows of a save that it doesn't hold itself.

**Limits.** With such a save the 30 s remain, since a slow rank looks like a dead one. A task that is killed while it waits still leaves the roll, which is a few small files.

**Cost.** None.

**Tests.** `test_ranks_do_not_wait_for_one_that_the_signal_killed_as_it_started` and `test_they_wait_for_a_slow_one_while_a_save_is_on_local_disks_only`.
