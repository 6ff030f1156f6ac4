---
summary: An offloaded cached solve keeps only its gradient and rounds its steps, since ledgers cost more bytes than their hits save
status: stands
release: 0.6.0
---

# No ledger on a disk

## The problem

[With a tenth of the state in memory](bytes-with-a-tenth.md), an iteration moved 64 bytes a voxel when exact, and 56 to 89 cached. Time follows those bytes.
The aims were half of 0.5.0's time, a disk or cores that are 85% busy, and 300 s for 2048³ on 64 machines under `--memory 2G`.

That last job has 16 bytes of memory for each voxel. Processes and halos take 3.5, buffers or the planes' threads 7, and the stack 1.5. So nearly all of its arrays lie on the disk, whatever their form.

## The design

The entries are needed only to make differences. But TV can leave the step of `ahead` itself, so the solve transforms that, as the [incremental one](../iteration/incremental-gradient.md) does, and rounds its planes.
The ledger, the dues and the keys go, and the hits with them. One pass adds the answers to the gradient, steps, and makes the next planes from a band that is still in the processor's cache.

What rounding loses must either be small or be carried. Local changes in millionths, on nine scans of 128 pixels (beads, wells, walls and a chip):

| Inputs | Answers | Mean bits | Local change | Verdict |
|---|---|---|---|---|
| The ledger, in memory | Carried | | 1 to 9 | The yardstick |
| Forgotten, at 4 times an answer's late allowance, with one refresh | Carried | Room of 16 | 8 to 35 | No |
| The same at 1 times | Carried | About 4 more than carried inputs, by count | 4 to 15 | No: the links and the stack would pay more than a byte of remainders costs |
| **Carried in a byte** | **Carried** | 9 and 7 | 1 to 9 | Slow links, and samples that increments don't suit |
| Forgotten, at 2 times | Forgotten, at 1/32 | 11 to 14 | 1 to 9 | It saves under a bit |
| **Forgotten, at 1 times** | **Forgotten, at 1/64** | 13 to 14 | 1 to 4 | Everywhere else, with the incremental solve's refreshes |

We had guessed that late steps would need only 8 bits without a carry. But a chip's step shrinks only 23 times from iteration 13 to 79, and the allowance shrinks with it, so they need 12.

Features of 300 millionths at the worst spots of 20 fresh scans, with 10 to 200 iterations and TV weights from 0.1 to 1, changed by at most 1.8% when carried and 2.6% when forgotten. Four of the second kind were solved exactly. None was wider than 192 pixels. The chip below drifted by 0.0002%.

## What it gains

Single runs of 80 iterations on three Zen 5 cores, with a disk that other work shared. Bytes are the kernel's count for the whole job, for each voxel and iteration.

| Job | Version | Bytes | Seconds |
|---|---|---|---|
| 768²×192, one node of 420M | 0.5.0, with 24% of hits | 62 | 278 |
| | Exact, as before this change; from 16 iterations | 64 | About 285 |
| | **Forgotten** | **49** | **235**, and 255 in an earlier run |
| | In memory, exact | 0 | 54 |
| 512²×128, two nodes of 260M, as if links were slow; with saves | 0.5.0, with 22% of hits | 73 | 139 |
| | **Carried** | **65** | **130** |

The 255 s were before a team of one stopped copying its planes through the socket exchange, which took the convolutions' phase from 78 to 68 s.

By count, for the cube on 64 machines, which was not run:

| Bytes | Before | Now |
|---|---|---|
| State and gradient, with one replay, the mirror and the replayed stack | 28.5 | 27.5 |
| Entries and dues, or remainders | 12.5 | 2.5 |
| Owed results and kernels, beside the convolutions | 10 | 10 |

It loses its 13% of hits, so it convolves and sends that much more.

## The limit

**The aims in time are missed: 0.85 of 0.5.0's, not a half.** The first job moved 2.0 GB/s, which is what `dd` read from that disk, so the disk is busy and only fewer bytes can help. Half would need 31.

| Of the 49 bytes, by count | |
|---|---|
| Reading the state and the gradient | 18 |
| Writing them and the mirror, in two passes of five | 9 |
| The stack's four crossings, and its replays | 13 |
| Kernels | 4 |
| Refreshes, and the set-up | 5 |

A job so large that a tenth of its state holds the stack saves about 8. What remains is mostly the state's own width, and [a narrower one](../iteration/small-state.md) spoiled faint features.
The cube's pass moves 4 GB on each machine, and its convolutions can't begin before that ends. So 300 s need a disk of over 2 GB/s, and an iteration in memory that is twice as fast as today's.

| Not built | By count |
|---|---|
| A third replay | It saves 1.8 bytes, and its stack costs 1.5 |
| Parity in place of the mirror | 1.4 bytes |
| Entries on nested grids, computed again from the old `ahead` | No remainders, but a second transform and half a bit more |
| Owed results in 16 bits | 2.5 to 4 bytes. But what they lose stays in the gradient, where momentum multiplies it by hundreds |

## Which form one machine takes

`form_on_one_machine` decides, for `recon`, `solve` and `plan` alike. A job is exact only in the narrow range of limits where that alone stays in memory, or in shared memory.
Nodes under a limit still use sockets if they lack the room to map each other's planes, since the limit counts a shared page in every process that maps it.

## The gradient's rows in memory

Those on disk are verified, and mended from their mirror. Those in memory at first had no checksum, although 0.5.0's total had one: a flipped bit stayed in the gradient until the next refresh, or across slow links for good.
Each row now has an XXH3 sum. All nodes agree before a step that theirs are sound, and otherwise drop that step's planes and refresh. The step verifies each band again as it takes it, and then can only go back to the last save.
That is three more readings of the rows in memory, and one more sum over the nodes, as in 0.5.0.

| Not chosen | Why |
|---|---|
| Only the check within the step | Any damage would cost a rollback, and end a `nearhit.solve` |
| Reporting damage with the iteration's sum | The next planes have been made by then, so one step would build on it |
| A mirror of these rows too | 4 more bytes a voxel for the disk, which is the limit |
