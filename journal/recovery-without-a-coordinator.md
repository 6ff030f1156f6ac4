# Who restarts a job

## The problem

A job must outlive its command and any one node, the leader included, and the registry offers only
compare-and-swap. Someone has to notice a failure, choose the next team and start it.

## Options

| Option | Why not |
|---|---|
| The `recon` command supervises | The job would stop with the command |
| The agents elect a supervisor | A second kind of leader to fence, and agents would have to know about tiles |
| Mend the mesh in place | Every collective call would need a rule for a half-delivered message |
| **Any worker raises the epoch, and everything is rebuilt** | Chosen |

Only the last was built. Starting, resuming and recovering are one code path. Safety rests on the swap
alone, so every timeout in the election can be wrong without losing a save. A mesh is all or nothing,
and each epoch has new connections and new shared memory, so no message carries an epoch.

The price is that recovery reloads all state and recomputes the kernels, even on nodes that lost
nothing, and that the solver's cache starts empty. Keeping a survivor's entries would save two exact
iterations at most: they come from iterations after the save, and are cut by rows that have moved.

## What went wrong

The first version passed every test that its author wrote. Others found these:

| Found by | Failure | Fix |
|---|---|---|
| Fault seeds 38 and 39 | With one link cut, the node that saw both ends proposed all three, every 6.5 s, for ever | A probe's answer lists whom that worker couldn't connect with, and the proposer leaves out one end |
| Fault seed 86 | The leader died between publishing the volume and recording that. The next epoch failed for want of the unfinished volume, and a rerun refused to overwrite | A volume that carries this job's id counts as written |
| 64 nodes on 3 cores | Dozens of workers proposed at once, each probing all the others, and four meshes timed out while opening | Workers take turns, 0.8 √place seconds apart, and the time to open grows with the team |
| A reading of the code | A checksum failure is invisible to the check for reachable tiles, so it looped for 25 epochs | The same loss twice running is a refusal |
| A broken build | Workers that couldn't start were waited for, for 120 s | The command asks the agents for crash counts |

We blame a link only when it fails to open, not when it falls silent. A paused worker wakes to find
every peer silent, and would otherwise accuse them all. This costs one more epoch, about 5 s, when a
single link is cut.

## Power loss

On 8 separate machines with `--save-every 5`, all of them lost power at once three times, which
drops whatever wasn't synced. The job went on from iterations 130, 295 and 455, each the last that the
registry had shown as saved, about 3 s after the power went. Its 600-iteration volume equalled an
uninterrupted one on two nodes.
