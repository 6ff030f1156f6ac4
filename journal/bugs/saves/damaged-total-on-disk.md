---
summary: The offloaded total of the results has a mirror on disk, so its damage costs no iteration and no node
status: fixed
release: 0.4.0
---

# A damaged total on disk cost a rollback and a node

## The problem

Seed 349 of the fault campaign flips bits in an offloaded solve's total of the results, and expects no rollback. Since [the band pipeline](../../decisions/offloading/band-pipeline.md) the
total's rows on disk are verified only as the step reads them. By then earlier bands have been overwritten, so the epoch ended. The node was left out, or the job stopped if it needed that node.
In 3bf9bc0 the same damage was a miss.

## Options

Bytes are by count, for each offloaded voxel of a narrow state and each iteration. With two replays the rest of an iteration moves about 17.5 a voxel.

| Option | Bytes | Verdict |
|---|---|---|
| Read the total once more before each step, as 3bf9bc0 did | 2.1 | Not enough. In two of three iterations the state on disk is behind, and only the total can bring it up to date. Finding its damage sooner doesn't give it back |
| The same, without replays | over 5 | Sound, but it gives up most of the pipeline's gain |
| Replay with the damaged pieces as zeros, then miss everything | 0 | Computes on lost data |
| Go back to the last save, but keep the node | 0 | Still loses up to ten minutes for a cache's entry |
| One row of parity for several rows | about 0.1 | Fails if neighbouring rows are damaged, and needs a buffer across bands |
| **Write the total to two files, and read the second only where the first is damaged** | 0.7, or 2.1 without replays | Chosen |

We first meant to restore the second read, and hide it behind the convolutions. Only the replays' code showed that a miss was no longer possible.

## The design

`MirroredFile` tries each piece of a failed read in both files, and writes the sound copy back. The solve notices nothing, and its volume is the same bit for bit.
That also covers a read error, a lasting bad spot, and damage between the check and the step, none of which the second read did.
It takes 2 more bytes of disk for each offloaded voxel, or 4 if the state is wide. A row that is damaged in both files is a recovery, like damage to the state.

## The fault rig

Its recorder compared the total's bytes *before* a step with those after the last, and counted any hit on changed bytes as a violation. Mended damage would count too.
It now takes a checksum of each row as a pass receives it, which is what the step computes on. A planted bug that skips the mending is caught.
