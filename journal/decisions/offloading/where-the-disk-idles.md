---
summary: A settled offloaded iteration keeps the disk busy for three quarters of its time; five changes gained 3% or less there, and half of 3bf9bc0's time is out of this design's reach
status: stands
release: 0.4.0
---

# Where the disk idles

## The problem

With a quarter of its state in memory, a job was to take half of 3bf9bc0's time, and move 16 bytes a voxel and iteration at 85% of the disk's rate. It moved 20 at a mean of 2.6 to 2.9 GB/s.
We timed every wait and counted each file's bytes: the chip of 1024²×256, on two nodes of four cores under `--memory 700M`.
The disk gave 3.8 to 5.9 GB/s in pieces of 128 KB or more, 2.8 at 32 KB and 1.9 at 16 KB.

## Where 156 s went

| Part | Seconds | The disk |
|---|---|---|
| Outside the iterations | 23 | Not traced |
| The first seven iterations | 24 | The second alone moves about 70 bytes: all planes miss, in codes of 16 bits |
| A settled pass, 73 times | 1.07 | 14.0 bytes, which need 0.85 s |
| Its convolutions | 0.35 | 2.2 bytes, which need 0.13 s |

So a settled iteration moves 16.3 bytes: the state 7.6, the total 2.2, its mirror 0.6, held inputs 2.9, owed results 1.5, kernels 0.7 and stacks 0.7. In other runs the disk was busy for 74 to 79% of it.

## What we tried

| Change | Seconds of a pass, before and after |
|---|---|
| 80 MB of bands on their way, in place of 30 | 1.07, 1.16 |
| Longer blocks of held inputs, which halved their requests | 1.07, 1.20 |
| 16 threads each way for the disk, with tasks of 2 MB | 1.07, 2.28. All its arithmetic slowed too, so the host may be to blame |
| **A thin band's misses are made by one thread, and don't queue behind TV in the pool** | 1.18, 1.15. Under 1800M: 0.71, 0.65 |
| A thread that sends those misses, under 1800M | 0.65, 0.66. Taken out again |
| With 16 cores a node and 1800M: the z transform's caller works too | 0.95, 0.93 |
| The same, with each of the pool's threads bound to a core | 0.95, 0.77, with a sixth fewer misses made |

The first three are separate jobs of 19 iterations, and the first two cost 0.6 bytes of resident state. The others took turns within one job, for 9 to 12 iterations each.
Binding is worth building. Only time ran out.

## The limit

With a pass at the disk's full rate, an iteration takes 1.2 s and the job 135. The aim is about 110, and [the two phases can't overlap](offloaded-planes-in-memory.md#the-limit).
By count, parity in place of the mirror would save 0.5 bytes. Two steps in one pass would save far more, but need iterations in which every plane hits, and the lowest planes miss in most.

On another host the job moved the same 20.6 bytes but took 203 s, against 3bf9bc0's 258. Its convolutions were 28% slower there, and its disk gave 2.8 GB/s while busy.

Under 280M, iterations 13 to 24 moved 25.2 bytes in 2.39 s. That is about a tenth more time a byte than under 700M, probably since held inputs move in pieces of about 16 KB.
On the slower host that job was cut off at 265 s.
