---
summary: Iterations use rings of buffers and direct I/O, and replay steps in place of writing them
status: stands
release: 0.4.0
replaced: Its stacks on disk and their exchange, by [offloaded-planes-in-memory](offloaded-planes-in-memory.md); what a damaged total costs, by [damaged-total-on-disk](../../bugs/saves/damaged-total-on-disk.md)
---

# One band pipeline, and replayed steps

## The problem

With a quarter of the state in memory, a job took four times as long. By the kernel's count an iteration moved 25 to 27 bytes a voxel,
at 54 to 80% of the disk's rate. The state went through the page cache, was written in every pass, and its total was read twice.

## The design

- **One pipeline.** A ring of buffers, each free one reading ahead by direct I/O. State, total, data term, kernels, owed results, held inputs and stacks all use it.
- **The mapping stays for cold work**: saves, set-up, previews and output. Checksums cover pieces that end at both rows and huge pages, so either side verifies
  what the other wrote. Moving huge pages to the arrays' addresses with `mremap` was rejected: a forgotten access would crash or read zeros, and a card can't pin such memory.
- **Replays.** A step may leave the rows on disk alone and keep its answers. Rows in memory and beside neighbours are always written, so a replay needs
  only two saved fronts. A save, a stop or a widening first catches up. The budget picks the number of replays that moves the fewest bytes, at most two.
- **Blocks.** Held inputs and stacks lie in blocks of several bands. With two rows, a plane's 8,448 bytes would take 12,288.
- **The total on disk is read once.** Damage to it is therefore a recovery, like damage to the state, and no longer a miss.
- **A narrow state has 16-bit kernels and 8-bit owed results.** That takes a fifth off the state.

## What each change gains

A chip of 1024²×256 on two nodes of four cores, `--memory 700M`, on a quiet machine whose disk gave 4.3 to 5.0 GB/s. These are single runs.
Bytes are the kernel's, for each voxel and iteration.

| | Bytes | Seconds an iteration | Core seconds on a node |
|---|---|---|---|
| 3bf9bc0, all 80 iterations (219 s) | 27.6 | 2.34 | 5.0 |
| All of the above under its reuse rule, 73 iterations | 17.5, and 15 once settled | 2.03 | 4.2 |
| The same under the one rule, whose codes are about twice as wide; the first 65 or so | 21.1 | 2.65 | 5.2 |

| Change | By itself |
|---|---|
| Replays: none, one, two | 24.8, 22.3 and 22.0 bytes in iterations 3 to 12. The pass takes 2.4, 2.8 and 2.9 core seconds, and no less time on this disk |
| Not reading the total twice | 2 bytes, by count |
| Narrow kernels and owed results | 2.2 bytes, by count |
| More resident state | 37 to 46% of the limit, against 35%. Each replay takes 4%, and the processes 23% |
| Native checksums | A fifth of the core time went to the threads that move and verify; checksums now take 7% |

Narrow entries on the drift benchmark's 68 hard and usual scans, of which 16 are solved narrow:

| Kernels, owed | Drift over the sample: mean, worst | Contrast error: mean, worst |
|---|---|---|
| 32, 16 bits | 0.057%, 0.19% | 0.75%, 3.3% |
| 16, 16 | 0.061%, 0.19% | 0.62%, 2.4% |
| 32, 8 | 0.058%, 0.18% | 0.84%, 3.4% |
| **16, 8** | 0.063%, 0.18% | 0.77%, 3.0% |

## The limit

The aims were half of 3bf9bc0's time, and 16 bytes at 85% of the disk's rate. All are missed. The disk was half used and the cores half idle.
At 21 bytes this disk needs 1.3 s an iteration, and so do four cores, so half the time is beyond even a perfect overlap.

- **Thin bands cost cores.** The gradient step and TV take 4.4 ns a voxel uncut, and 5.3, 5.9, 7.4 and 9.5 in bands of 8, 4, 2 and 1 rows. Each band computes a trial row apart, and
  writes two fronts. Bands now have 2¹⁸ voxels for each thread, which is why so little more of the limit holds state.
- **The slowest stage sets the pass's pace.** A replay on one thread took 1.15 s of the pass's 1.6, so it now has two. Sharing each band among four threads was slower.
- **The exchange of a stack on disk** took 0.93 s for 0.3 s of convolutions on each core: it waits after each group, and copies 11,000 pieces. Groups are now twice as large.
  Overlapping them, and sending from the ring without copies, is the next thing to try.

The second thread and the larger groups are untimed: their one run, at 3.9 s an iteration, waited 244 s for its host's cores.

## A tenth of the state

Six iterations finished under `--memory 280M`, but the worker peaked at 262 MiB. With 53 MiB for the agent and the cache process, that is 12% over the limit.
Keeping 40 MiB back gave 253 and cost small jobs a thread, so it was dropped. The main cause was [the checksums of one-row blocks](../../bugs/saves/checksums-past-the-memory-limit.md).

## Wrong guesses

- We took bytes for the bottleneck, as they were on a disk of 3.2 GB/s. At 5 GB/s for eight cores, a replay costs as much time as its writes. It should pay where
  more cores share a disk, or where a drive writes more slowly than it reads; neither was measured.
- Fewer native calls for each band changed nothing on one thread.
