---
summary: One pass over the state, which also makes the next misses
status: stands
release: 0.2.0
replaced: Its paging, by [band-pipeline](band-pipeline.md)
---

# Offloading the small state

## The problem

With `--memory 2G` the cube took 854 s against 159 s in memory. An offloaded iteration had no near misses, made 17 exchanges
and 23 global waits, and moved 46 bytes a voxel through the disk. Cores, disks and links were all mostly idle.

## The design

The offloaded iteration is the one in memory (`one-path.md`), on a state of 7 bytes a voxel and a total of 2. It passes over both once, in bands, and
makes the next misses from each band before that leaves memory. That needs the plan an iteration early, which
`deciding-early.md` built for another reason. Held inputs, kernels and what an owner owes are read only for misses.

## Counting the bytes

768²×192 on 2 nodes with `--memory 430M`. A node has 493 MiB of state and total, of which 42 stay in memory. MiB in its fifth iteration, by the
kernel's count:

| | Read | Written |
|---|---|---|
| As first built | 1,914 | 841 |
| The pass keeps the pages that it has yet to come to | 1,152 | 725 |
| **And misses are stacked within the step, if they can't be streamed** | **813** | **773** |

The last row had fewer misses in that iteration, 56 against 90. Late in the solve it reads about 730 and writes 630.

- The gradient step runs a band ahead on its own thread, and held that band's pages while it did. Ending the hold wrote them out and
  dropped them, just before TV needed them. The wait for reading them again lay in no phase of `RUN.json`.
- Streaming needs room for 3.5 copies of the misses. This job's budget was just short of that, so it made no early plan, and
  read the whole state again to make the misses. A stack on disk is a fortieth of the state, so it is now filled within the step.

## What it gains

| Job | a86eac3 | As first built | Now | Aim |
|---|---|---|---|---|
| 768²×192, 2 nodes, 430M | 121 to 124 s | 148 to 158 | 98 to 101 | 2.5 times faster |
| The slab on 16 machines, 2G | 660 s, 880 GB sent | | 250 s, 136 GB | 4 times faster |
| 1024³ on 4 machines, a quarter of the state | | | 490 s, against 184 in memory | 2.5 times, or the disk 70% busy |

All three aims are missed. In the last, the disk is 37% busy and the cores half idle. An eighth of the cores' time is the
kernel's, for mapping, writing and dropping pages, and each band waits for the writes of the one before.

Bands of 8 rows in place of 3, at the price of the resident state and of streaming, gave 420 s. But the pass took as long as before,
173 s against 181, and the gain was all in waiting for other nodes. We took that for the machines' noise, and didn't keep it.

Not built: moving the state by direct I/O through fixed buffers, as the entries are moved, in place of mapping it. That is the next thing to try.

## Wrong guesses

- **We believed that the state was read once, because it was designed to be.** A count had shown 2.5 times, and we put that down to 2 MiB
  pages. Only timing it beside a86eac3 showed the new path to be slower, at 148 to 158 s against 121 to 124. Counting each iteration's bytes then found both
  causes in minutes.
- Cache-only nodes could hold only the held inputs, 6% of these bytes, so they are no longer a backing.
