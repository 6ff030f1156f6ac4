---
summary: A user's solver went over to a finished, cancelled or broken run's save, and lost its own
status: fixed
release: 0.7.0
---

# A user's solver went over to a finished, cancelled or broken run's save, and lost its own

**Found by** two independent tests, which a model ran, in three ways:

- A node that was away for 101 solves of one name brought back the first one's save. So did an old disk after a dozen other jobs.
- A restored registry named a finished solve at iteration 50, which hid the next solve's whole save at 20.
- A node returned with only a part of a lost run's save, which displaced a whole one.

The error then advised a cancel, which deleted the good save too.

**Causes.** `open_state` had its own chooser, which compared iterations and nothing else. And the registry forgot which runs had ended: a record names 100, and only the last ten ended jobs keep a record.

**Fix.** `state/saves/run_choice.py` chooses for `recon` and `open_state` alike. A user's solver also tells it which runs are foreign, by their geometry and arrays. A run is known to have ended if the registry says so, or if another run's receipt lists it among those that it follows.
Before the registry drops a run's name, it adds a digest to one rolling record, which is never cut. Disks consult that record too, so they delete such a run's packs when they return.

| Way to remember | Verdict |
|---|---|
| Compare epochs with the last forgotten one | No. That number is shared by all jobs, so other jobs raise it past a run that was really lost |
| Number the runs, and keep a counter | No. A restored registry uses its numbers again |
| A key for each run | No. A folder registry lists its keys at every deletion |
| **Eight bytes for each run, in one record** | It is read only when a disk holds a run that no record names |

**Cost.** The registry grows by 8 bytes for each ended run. Runs that an earlier release has already forgotten have no digest.

**Also.** A user's solver stored no `home`, so a cancel in a copy of the cluster's folder condemned the original's save. It stores one now.

**Tests.** `tests/state/test_run_choice.py`, `tests/jobs/test_own_state_faults.py`.
