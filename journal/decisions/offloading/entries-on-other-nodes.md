---
summary: Cache-only nodes hold copies for an offloaded job
status: stands
release: 0.1.0
replaced: Wholly, by [one-path](../iteration/one-path.md)
---

# Entries on other nodes

## The problem

An offloaded job waits for its disk, while cache-only nodes had memory that `recon` never used. The aim
was 1.3 times the speed with disks of 1 GB/s and links of 25 Gbit/s. Our count had said 1.25 at best,
since entries are 9 of 46 bytes a voxel. It added reads to writes. A disk that does both at once is held
up by its reads, about 24 bytes, and entries, missed planes and the data term are 10 of those.

## Options

`python -m benchmarks.state.cache_nodes --nodes 1 --cache-nodes 2 --size 384 --memory 230M --iterations 40
--seed 21 --disk-gb-s 0.3`, one run each on four cores of a shared machine. The other designs are in
`experiments/iteration/entry_places`.

| Design | Job | Median iteration |
|---|---|---|
| The disk alone | 66.3 s | 1.49 s |
| **The disk gets every write, and copies serve the reads** | 49.6 s | 1.00 s |
| Only the other nodes get the writes, with no trials and no deadline | 46.3 s | 0.97 s |
| The disk alone, and a late entry on it is a miss | 75.9 s | 1.80 s |

Skipping the disk's writes gains 3% an iteration. For that, a lost node would take every entry in the
middle of a pass, and the planes would be remade from a volume that is half a step on. With copies, a
loss costs a read, no other worker hears of it, and the volume is the same to the bit. Copies need no
reuse, so `--no-cache` has them too. The volumes have none: by count, writes are now the larger half.

A piece's name picks its node on the ring, and that node's own index finds it. Publishing it to a shard
would add a round trip, and only the depositor ever asks. Nodes with workers lend nothing: the team's are
full, and a spare may join at any time.

## The deadline on disk

With the disk as the limit, most bands of entries are late by 5 ms for each 4 MB. Made misses, they took
the hits from 29% to 7%. Each miss reads the volume from the same disk, writes the entry there and reads
it back, so the solver waits longer than for the late read. This was not kept, and promise 3 still doesn't
hold for the node's own disk. It holds for the copies.

## Entries that outlive a team

`python -m experiments.iteration.surviving_entries` gives the best case, in which no piece was on the lost node.
Means of three scans at 128², from the save to the end, in whole iterations:

| Save, fault | Planes computed: cold, surviving, no fault | Bytes as differences: the same |
|---|---|---|
| 27, 28 | 19.98, 20.29, 20.00 | 2.87, 2.48, 2.46 |
| 27, 60 | 19.98, 20.33, 20.00 | 2.87, 2.59, 2.46 |
| 60, 70 | 7.61, 7.37, 7.24 | 1.30, 0.90, 0.89 |

We had thought that a cold cache costs two exact iterations. It costs under half of one, because the
planes that it computes early are fresh for longer. Old entries are a good base for differences, but save
0.4 of one exchange. And every plane has rows on the lost node, so real survivors would need second
copies. Cutting pieces by tile was therefore not built into `recon`.

## What went wrong

- **The target is missed where it was measured.** With one core for both cache-only nodes and three for
  the worker, a disk of 1 GB/s is no longer the only limit, and the trials mostly chose no copies. A GB
  costs about 0.5 CPU seconds at each end. No run had more cores.
- **Timing a share while its copies were being made.** Fresh memory on the other node took 0.4 GB/s at first,
  against 1.7 later. An iteration in which the copies grow by a tenth is now not timed.
- **Two slow iterations** moved a job to half of the copies until its end, for 1.09 times in place of
  1.34. It now tries the share that it left first.
- **Idle links kept their last caller's buffers,** which took a node to 102% of its limit.
- Before those two fixes, one run on an uncapped disk took 76 s against 52 s. The machine was busy, and we
  did not find how much of that was ours.
