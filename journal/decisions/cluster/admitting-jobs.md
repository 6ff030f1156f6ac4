---
summary: Jobs queue for memory and disk
status: stands
release: 0.1.0
---

# Admitting jobs to a standing cluster

## The problem

Each job took 90% of the machine as its budget. Six jobs of about 900 MiB in a container of 1,800 MiB
were killed for memory. With `--memory`, a second job was refused, but the check and the submission
were separate steps, so commands that started together all passed it. They passed the check for a
shared `--out` in the same way, and each reported the volume as its own.

## Options

Only the last was built, so the others have reasons and no figures.

| Option | Why not |
|---|---|
| Divide the memory among all submitted jobs | Every job offloads, which is several times slower an iteration, and a running job would have to shrink |
| Each agent admits its own workers | A job needs all its nodes at once. Two jobs that each hold half wait for ever |
| Waiting commands hold leases on their places | A paused command looks dead, and a job whose command was closed never starts, though running jobs go on without theirs |
| Workers start at once and wait | Each waiting job costs a Python process on every node |
| One swapped record that anyone may advance | Chosen |

The record has no owner and no lease. A job holds its place for as long as its ledger says that it
runs, so the only thing to time out is a job that runs in name alone. A waiting command sends such a
job to the back after 120 s without a sign of life. Failing it would have been simpler, but its nodes
may only be slow to return, and at the back it loses nothing that it had saved.

The order was strict until [priorities](priorities.md) came. Letting small jobs pass would use the memory better, but a large job could wait
for ever. In the first run below, two jobs that need 2 s alone waited 18 s behind the largest.

A job waits until it fits at full speed, and offloads only if it is too large for the cluster even
alone. The leader moves the reservation at each epoch, because a team that has lost a node needs more
on each of the others.

## Measured

Eight jobs submitted together to two nodes on four cores, in a control group of 1,800 MiB: scans 64,
64, 128, 128, 256, 256, 384 and 512 pixels wide, 128 angles, 30 iterations. One worker was killed after
9 s. One run each; the peak is the group's resident and shared memory, sampled ten times a second.

| Nodes | Finished | Killed for memory | Peak | All done after |
|---|---|---|---|---|
| No limit | 8 | 0 | 1,219 MiB | 22 s |
| `--memory 800M` | 8 | 0 | 1,269 MiB | 29 s |

Reservations are on the safe side. Each job counts the agent and the cache process as its own, and a
disk's free space already lacks what running jobs have written of their reservations.

## What it dragged in

A folder registry never frees a version of a key, so the queue's record would have grown by three
files a job. Deleting it when empty is not safe: a writer that slept would swap against the same
version number of a later life. The record moves to a new key every 16 versions instead.

The roster had the same leak, two batches a job. Its numbers can be freed because a writer can check
afterwards that its number was recent, and write again if not.

## A full work disk

With the registry on the full disk, the solve went on but could tell nobody, and the command gave up
after 120 s. A reserve file that is released on `ENOSPC` was considered; whatever filled the disk takes
that space too, and the test's filler does. The leader now sends progress and the report straight to
the command when it can't post them. Once the volume has its name the command deletes the saves to make
room for the last record, and deletes the record if even that fails. A recovery still needs a write.
