---
summary: A lock, a team that had stopped for a save, and lost races for the registry could wait for ever
status: fixed
release: 0.3.0
---

# A lock, a team that had stopped for a save, and lost races for the registry could wait for ever

**Found by** the independent review of root causes, by a model that read the code. None was seen in a job.

| Wait | Now |
|---|---|
| A worker for the lock on its node's parts, which a paused agent may hold | After 60 s the node is left out, and the lock is named |
| A team for its save, before it regroups or stops | The user hears what an overdue save waits for. After an hour the epoch ends |
| A change of a job's record or of the queue that loses every swap | After 60 s the registry counts as unavailable |

**Left as they are.** A write is repeated only if the serving command has changed, which now takes 10 s of silence or an error. The waits of the mesh are
counted in naps, but end after an hour and name the peer, and the solver's watchdog comes first. TCP's keep-alive ends the command's connection to a silent node.

**Cost.** An agent that needs over 60 s to delete old parts can cost its node a recovery.

**Tests.** The last three of `tests/recon/recovery/test_bounded_waits.py`.
