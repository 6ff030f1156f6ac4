---
summary: An offloaded solve keeps its planes in memory before its state, exchanges them in lanes, and streams them if most of the state fits
status: stands
release: 0.4.0
---

# An offloaded solve's planes stay in memory

## The problem

After [the band pipeline](band-pipeline.md), a job with a quarter of its state in memory was only 1.19 times as fast as 3bf9bc0.
We recorded wall time, core time, the kernel's bytes and the peak memory around every pass and exchange. The job was a chip of 1024²×256 on two nodes of four cores, under `--memory 700M`.

- The stack of codes is only 0.65 bytes a voxel, but crossed to or from the disk five times, in pieces of 8 to 20 KB. On a disk of 2.2 GB/s, pieces of 16 KB moved at 1.1 and those of 64 KB at 1.6.
- Its exchange waited after each group, and used half of that disk.
- A fifth of the core time was Python, 0.8 s an iteration under one lock. The largest part made lists of pieces.
- On 16 machines with `--memory 2G`, the job took 357 s against 3bf9bc0's 272, and passed its limit. Only 43% of the limit held state, every band had one row, and links of 200 MB/s idled during any step whose planes were stacked.

## The design

- **Stacks roll.** A step frees each block of its answers as it goes, and fills the next stack in that memory. Blocks that a replay needs go to the disk once, without gaps.
  Resident blocks are spread evenly: with the first ones resident, a larger next stack would fill faster than the last one frees.
- **Lanes.** Groups of planes are read, sent, convolved and written side by side, as many as the budget has room for. The set-up's stacks use them too.
- **Phases share memory.** The plane threads' scratch is freed for each pass.
- **Held inputs are packed**: a buffer has only the missed planes, so its blocks are 20 rows, not 12.
- **Pieces are moved and verified natively**, from one array.
- **Stages have queues and one limit** on the bands under way, in place of each being exactly one ahead.
- **TV joins resident bands**, up to 16 rows.
- **Streams are held back.** They were counted as 4.2 times their answers, but held up to three copies of their wider inputs. Now what waits to leave is limited, so about two copies must fit.
  They rule out replays, so a solve streams only if 60% of its state stays in memory.
- **The exact solve makes its planes within the step**, in the place of those that it has used.

## What it gains

Single runs on a shared machine whose disk gave 5.4 GB/s. Both runs of 3bf9bc0 hit their time limits, while waiting 42 and 13 core seconds for the host.

| 80 iterations | 3bf9bc0 | Now |
|---|---|---|
| 700M | over 250 s; 219 s on an earlier day | 168 s; 153 s on a quieter machine, with 36 iterations under trial settings |
| 2G | over 150 s | 90 s |
| Bytes a voxel and iteration, 700M | 27.6 (19.5 just before these changes) | 17.5 |

So the job is about 1.3 to 1.5 times as fast at 700M. Under 280M the first 39 iterations move 1.44 times the bytes of those under 700M, and take 1.35 times as long as in the run of 168 s.
Its set-up takes 14 s, not 8, on one thread.

On a busy machine, 24 iterations of 512²×128 under 280M, on two nodes of two cores:

| | 3bf9bc0 | Now |
|---|---|---|
| `--no-cache` | 82 s, 64 GB | 58 s, 59 GB |
| A wide cached state (`--tv-weight 0.2`) | 100 s, 79 GB, no hits | 50 s, 50 GB, 39% hits |

Most changes were not timed by themselves. These were measured apart:

| Change | By itself |
|---|---|
| Rolling stacks, lanes and native pieces | 25.4 to 22.7 bytes over the first 24 iterations; the exchange 1.35 to 1.14 s, on a busy machine |
| Replays: none, one, two, for 12 iterations each of one job | 19.8, 19.7 (with a save) and 16.0 bytes; the pass 1.10, 1.11 and 1.05 s |
| Bands of 8 rows shared by all threads, in place of 4 with a thread for each stage | 1.04 s against 1.05, for more memory. Not taken |
| The budget, for a slab of 2048²×512 on 16 nodes of 2G | 121 of 128 rows in memory, from 97 |

## The limit

The aims were half of 3bf9bc0's time, 16 bytes and 85% of the disk. All three are still missed.

- **The phases can't overlap.** A convolution needs every row of its plane, and a step needs every answer. A settled pass moves 13 bytes, which takes 0.65 s at the disk's full rate, and the
  convolutions take four cores 0.3 s. So even then the disk is about 80% used. With the first iterations and 21 s outside them, that is about 110 s: only just half of 219.
- **A settled pass takes 1.05 s.** The disk idles while the resident fifth of the rows is stepped, and gives about 4 GB/s for the rest. Stepping both parts side by side would save 0.1 s, by estimate.
- **Bytes**, by count: 9.8 for the state and total, 3.4 for held inputs, 2.4 for owed results and kernels, and 1.9 for replayed and early stacks and for catching up before saves.
  A third replay would save 0.6, and spend most of that on its stack and its buffers.

## Wrong guesses

- We meant to choose the number of replays by the disk's rate. Two were no slower even at 5.4 GB/s, so there is nothing to choose.
- We meant to keep the entries of the planes that miss most. But only the lowest twentieth miss in 73% of iterations, and most miss in 32 to 45%, so a byte of them saves hardly more than a byte of state.
- We first gave up streaming for offloaded solves, since on one machine a stack is as fast. Slow links showed that wrong.
