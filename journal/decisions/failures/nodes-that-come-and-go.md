---
summary: The team stops at a save to take on nodes that repay it, and to let drained ones go
status: stands
release: 0.4.0
---
# Nodes that come and go

## New nodes

Four nodes joined four at iteration 11 of 400, and the job ended on four. A spare ended the epoch only if the team would more than double, since it
knew neither the pace nor the cost of a save. It did so just after a commit, which still lost the iterations that had run beside that save.

Now the spare only finds out who could join, and makes the leader an offer. The leader knows the rest. If it accepts, it orders a save in that iteration and ends the epoch after it,
as for a straggler. Waiting for the next scheduled save was rejected on paper: that is up to a third of the job away, and a doubled team would then gain 1.5 times at best.

A change is reckoned at 2 s, three saves and five iterations. The stragglers' 30 iterations would do for one size of job only: a save is under one iteration of an exact job, and ten of a cached one.

A spare that reaches the team but can't be reached would be offered and refused for ever. So a node that was to join and doesn't has a [loss](failures-that-repeat.md) counted.

The extra probes shifted the simulated elections' random delays, and seed 950 then showed an older fault: spares replaced a paused leader that had woken during their last probe.
They now read its beat again after probing.

## Nodes that are stopped

SIGTERM to a node was a crash. A rolling restart of 8 took 2.4 times as long, and one of 30 ended the job at the 25th.

| Question | Options | Choice |
|---|---|---|
| How do others hear of it? | The agent tells its workers, which tell their leaders; or a flag in its row of the roster | The flag. Elections, the placement of copies and the guards of idle jobs all read the roster already |
| When may the agent exit? | When its workers have; or when no job's record names it | The record. A worker that exits early takes with it the news that the epoch ended by plan |
| All nodes drain at once | Each waits for a time; or the election raises an epoch with no team | The empty team, so that one rule serves. It also serves where the rest have too little memory, which would have stopped the job |
| What cuts it short? | A second SIGTERM; or SIGINT | SIGINT, since `timeout` sends its signal both to the child and to its group |

A job that waits for its command reaches no next iteration, so its leader ends the epoch at once. That may repeat iterations, but counts as no failure.

**What failed.** In one of about 30 drains among 20 nodes the save was refused, since "no disk holds" a pack that two did. A regrouping cancels all calls to disks and
at once allows new ones. The guard, which the same drain had just woken, then took the disks of its cancelled calls for silent, and the commit passed them by.
That cause is inferred from the record, in which both copies exist. A broadcast that was cancelled now marks nobody. Test: `tests/state/test_peers.py`.
