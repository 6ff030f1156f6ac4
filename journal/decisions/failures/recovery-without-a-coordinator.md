---
summary: Any worker may start the next epoch
status: stands
release: 0.1.0
replaced: Its turns and probes, by [many-peers](../cluster/many-peers.md)
---

# Who restarts a job

Turns, pulses and probes have since changed: see [a worker with 255 peers](../cluster/many-peers.md).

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

We blame a link when it fails to open, or when it is silent while others hear its far end. Silence alone
won't do: a paused worker wakes to find every peer silent, and would accuse them all.

## Power loss

On 8 separate machines with `--save-every 5`, all of them lost power at once three times, which
drops whatever wasn't synced. The job went on from iterations 130, 295 and 455, each the last that the
registry had shown as saved, about 3 s after the power went. Its 600-iteration volume equalled an
uninterrupted one on two nodes.

## A muted leader that kept the job

Fault seed 37 mutes a member of three, heals it, and at once mutes the leader. On four busy cores it
failed 3 runs of 4. The election was blamed, and its 5,020 schedules found nothing, because their roster
was always right. The agents' logs of one failure showed the cause:

1. The first node was still marked down. To return it needed most of its two witnesses, and one was mute.
2. So the leader and the last member had no witness, and accused each other on equal terms. The leader won.
3. Both healthy nodes were now down, and the only witness that they might ask was the mute one. They
   were no candidates, so they probed nobody but the leader, and the leader had no disk to save to.

| Option | Verdict |
|---|---|
| A longer delay for a minority | Not built. The healthy nodes would never have proposed |
| Never begin an epoch alone | Not built. A job on two nodes must survive the loss of one |
| A node counts itself when it asks to return, and asks other outcasts if no live node answers | Kept. It prevents step 1, and undoes step 3 |
| Spares replace a team that is all marked down and silent, though it beats | Kept. The leader may have begun its epoch before the roster is right. If they can't reach the save they wait, since the team still has it in memory |

Afterwards the seed passed 9 runs of 9.

**A minority that can save** used to keep the job to its end, however many nodes came back. The first
spare now asks the leader to end the epoch, if the team is under half of what it could be. It does so
only just after a save, which makes the rollback small and ensures progress between two such changes.
Growing for every node that returns was not built: it would cost each crash a second reload.

**Blame that outlived its link.** Seed 38 then ran on one node of two. A spare still blamed a link that
had healed, and the test for a minority counted workers before the blamed ones were left out. It now
counts them after, and a spare tries its blamed links again.

## A stalled scan or volume

Another team would wait for the same file, so the job names it after 30 s and stops after 10 minutes.
The watch on a node's own disk looks for a thread in disk wait that is never woken. That was not reused:
network file systems wait in other states too, and wake to retry. Here a thread has stalled if it stays
in the code of a file and uses no processor time. The first test of it found that neither watch saw a
forked worker's main thread, for which Python 3.11 keeps the parent's id.
