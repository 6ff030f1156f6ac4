---
summary: The full job's time on 64 machines, phase by phase, beside the least that they could need
status: stands
release: 0.6.0
---
# Where the time goes

**The question:** version 0.5.0 had never run the 2048³ job. On 64 machines, do they compute, send, write or wait, and how long is the tail?
One machine can't answer that, since its links cost nothing and its cores are all equally fast.

`benchmarks/time_line/` records every worker's phases, and every machine's counters ten times a second. `summary.py` there prints the tables below.

## The full job in 0.5.0

A 2048³ chip from 2,048 views, 80 iterations with default settings, on 64 AMD EPYC virtual machines of 4 cores and 16 GiB, and one more for etcd and the command.
Their disks can't hold the scan, so the nodes made the frames and kept the volume. Traffic goes through tunnels that use the machines' own cores.
This is one run of a974abf6. Its misfit was 0.0253, for 0.0268 from noise alone. The exact solve was not run beside it.

**It took 492 s, or 4.6 times the limit of 107 s.** Version 0.4.0 took 224 s on such machines.

### The limit

Each rate is the median of `limits.py` over the 64 machines, with their range. The resources can overlap, so the limit is the largest row.

| Resource | A machine's rate | A machine's work | Seconds |
|---|---|---|---|
| Link, plain TCP to eight others | 312 MB/s (75 to 497) | 33 GB sent, measured, with saves and one change of team | **107** |
| Arithmetic, as a product of matrices | 269 Gflop/s (143 to 394) | 5.4 Tflop: 3.0 Gflop for each of 1,263 planes less 27% of hits, and 175 flops a voxel | 20 |
| Memory, in place | 63 GB/s (27 to 99) | 1.2 TB: 113 bytes a voxel and iteration | 19 |
| Disk, written with `fsync` | 1.7 GB/s (1.0 to 2.4) | 18 GB, measured | 11 |

The flops and the memory's bytes are counted, by scaling a model's count of a 1024²×256 iteration, and leave out the set-up.
The link's row is the limit for today's bytes. A design that sent a fifth of them would meet the next two rows, at about 20 s.

### The phases

Times are from the command's start. Shares are of the cores' time on the 57 machines that stayed, from the 90% of the row above to this row's.
"Sending" is the time of other processes, which is nearly all the tunnels'.

| Phase | Half done, s | 90% | Last | Computing, % | Its kernel | Sending | Waiting for disk | Stolen by the host | Idle | Sent, MB/s |
|---|---|---|---|---|---|---|---|---|---|---|
| The command surveys the scan | 24.2 | 24.2 | 24.2 | 1 | 1 | 2 | 0 | 2 | 94 | 2 |
| Making and transforming the frames | 50.2 | 50.3 | 50.3 | 19 | 14 | 7 | 0 | 5 | 55 | 26 |
| Backprojection | 59.6 | 59.7 | 60.1 | 20 | 11 | 11 | 0 | 8 | 50 | 70 |
| Iterations 1 to 24, a save, and loading it on a smaller team | 279.2 | 284.0 | 286.5 | 16 | 3 | 12 | 0 | 8 | 61 | 66 |
| Iterations 25 to 80 | 485.9 | 485.9 | 485.9 | 29 | 4 | 15 | 1 | 8 | 43 | 84 |
| Misfit | 490.0 | 490.0 | 490.0 | 17 | 3 | 9 | 0 | 8 | 64 | 56 |
| Writing | 490.5 | 490.5 | 490.5 | 4 | 1 | 11 | 20 | 7 | 58 | 0 |

Every phase ends in a collective step, so its tail looks like nothing. **The tail is inside each iteration.** Summed over the 80, machines took 48 s from the half's arrival
at the last sum to that of 90%, and **77 s from there to the last.** A usual iteration took 3.75 s, and the slowest 1% took 17.8 s.

| Seconds of the 426 from the first iteration to the last | Least | Median | Most |
|---|---|---|---|
| Waiting in the sums | 115 | **174** | 202 |
| Planes: convolving, and waiting for those of others | 114 | 116 | 117 |
| Its own passes: forward, inverse and TV (sums of each one's figure) | 54 | 77 | 138 |
| Staging saves, of which 32 s waited for the one before the change of team | 33 | 35 | 38 |
| The cache's planning | 7 | 10 | 15 |
| Waiting for halos | 0 | 1 | 25 |

### Why the last ones were last

All had equal rows, and nothing failed. They were slower machines: each was busy while the others waited.

| Machine | Times last | Its own passes over the median's, in those iterations | Stolen by the host, % | Idle, % |
|---|---|---|---|---|
| 53 | 15 | 2.9 | 30 | 9 |
| 32 | 15 | 2.3 | 15 | 13 |
| 60 | 9 | 2.9 | 53 | 10 |
| 35 | 9 | 2.3 | 39 | 8 |
| 30 | 6 | 2.0 | 8 | 13 |
| 50 | 6 | 1.9 | 45 | 10 |

The job left seven machines behind at iteration 24, among them 53 and 60. That cost 38 s without an iteration. Others then took their place as the slowest.

### What follows

A wrong guess first: the links were thought to set the pace, as they do for the slab on 16 machines. Here they ran at a quarter of their rate. The machines mostly waited.

1. **Unequal machines cost most:** 125 s between the median machine and the last. Dropping them is dear and doesn't last. Their rows should shrink instead, and planes go to whoever is free.
2. **Nothing overlaps.** A machine makes its passes, then exchanges planes, then waits in the sums. Its cores were busy for 184 s and its link for 107, in a job of 492.
3. **Bytes cost cores too:** the tunnels took 7 core-seconds for each GB, which is half of all that nearhit itself computed.
4. **A save takes 45 to 59 s,** so the job saved only three times. Each machine read 18 GB from its disk.
5. **For the first 24 s only the command works.** It spends 17 s on making the frames of its survey.

## The slab, once planes take turns

**The question:** on links that cost time, does a job that [takes turns](../reuse/turns.md) give the right volume, and beat both 0.5.0 and `--no-cache`? Where does its time go?

A 2048²×512 chip (seed 611) from a file of 1,500 views to one volume, with default settings, on 16 such machines and one of 8 cores for the command. One run of each, in this order:

| | Seconds | Hits | GB between workers, without saves | Saves | Drift |
|---|---|---|---|---|---|
| Turns, at 92c1a5fb | 330 | 31% | 505 | 6 | 0.0005% |
| 0.5.0 | 308 | 26% | 529 | 4 | 0.0025% |
| `--no-cache`, at 92c1a5fb | 884 | | 2,739 | 5 | |

So the volume is five times closer to the exact one, and the job 2.7 times as fast as that. Nearly all of that gain is rounding's: the hits spare under a third of the planes.
**It was 7% slower than 0.5.0, and 3.7 times the limit of 90 s.** That is the 42 GB that a machine sent, at the 472 MB/s (300 to 601) that `limits.py` measured.
Arithmetic at 232 Gflop/s would take about 32 s.

| Phase | Half done, s | 90% | Last | Computing, % | Its kernel | Sending | Waiting for disk | Stolen by the host | Idle | Sent, MB/s |
|---|---|---|---|---|---|---|---|---|---|---|
| Screening and examining | 9.8 | 9.8 | 9.8 | 2 | 2 | 5 | 0 | 2 | 89 | 2 |
| Fetching and transforming the frames | 21.5 | 21.5 | 21.8 | 9 | 40 | 18 | 0 | 4 | 29 | 75 |
| Backprojection | 30.4 | 30.4 | 31.0 | 21 | 20 | 16 | 0 | 9 | 34 | 110 |
| Iterations | 303.9 | 303.9 | 303.9 | 33 | 6 | 20 | 0 | 6 | 36 | 138 |
| Misfit | 315.7 | 315.8 | 315.8 | 22 | 9 | 25 | 1 | 7 | 38 | 197 |
| Writing | 323.6 | 327.8 | 329.0 | 3 | 1 | 4 | 1 | 2 | 89 | 27 |

| Median machine's seconds in the iterations | Turns | 0.5.0 |
|---|---|---|
| Planes: convolving, and waiting for those of others | 102 | 108 |
| Waiting in the sums | 87 | 83 |
| The forward pass, with the ledger | **51** | 35 |
| Inverse and TV | 21 | 20 |
| From half of the machines' arrival to 90%; from there to the last | 37; 28 | 30; 31 |
| A usual iteration; the slowest 1% | 2.5; 13.0 | 2.7; 9.6 |

One machine was last in 41 iterations and another in 15. Their own passes then took 1.9 and 2.4 times the median's, and the host stole a tenth of their time.

Three things made it slower than 0.5.0:

- The forward pass transforms the momentum too.
- The two iterations beside each save took 6 to 8 s in place of 2.1. [The parity](../saving/reed-solomon-parity.md) was then encoded under the interpreter's lock. That has been mended, but not timed on these machines.
- It saved its last iteration, which stretched the misfit and the writing from 15 to 25 s.

Hits began only in iteration 29, and the first 29 iterations took half of the time. So the bytes of the early iterations matter more than further hits.

These runs came before hits were [kept to the middle of a solve](../reuse/turns.md), which halves them. That rule has not run between machines.

## The slab, with a third of the bytes

**The question:** with the new codes, shares by speed, fewer saves and shorter ends, what sets the slab's pace on 16 real machines? One machine shows neither their links' cost nor their changing speeds.

The same chip with other seeds, on AMD EPYC (Zen 4) machines. Each pair of runs had one cluster, with the new build first:

| Build | Seconds | 0.5.0 | Hits | GB between workers, without saves | Saves | Outside the iterations, s | Stolen by the hosts |
|---|---|---|---|---|---|---|---|
| 3a185796 | 389 | 381 | 18% | 305, for 532 | 2, for 5 | 54 | 8%, and 43% on one |
| 757b5a2e | **275** | 341 | 19% | 316, for 529 | 2, for 4 | 56 | 5% |

The second volume was 0.0024% from 0.5.0's. The first run moved rows once, after iteration 9. That cost 12.5 s, and left a machine that had been slow only for a while idle for good, so moves now wait longer. The second made none.

**The cores now set the pace, and no longer the links.** A sampling profile of one machine, in iterations 12 to 19 of the first build, which took 3.6 s each:

| | Share of its four cores |
|---|---|
| Idle | 32% |
| FFTs and TV | 27% |
| Ledgers, trends and rounding | 13% |
| The kernel: network and fresh pages | 13% |
| Rice's code | 8% |
| Python, copies, the tunnel's own process, encryption | 7% |

So the arithmetic alone takes 1 s an iteration there, and 100 s for the job is out of reach on these machines without cheaper transforms. A wrong guess: we had expected the seconds to follow the bytes, but coding them costs most of what the links no longer do.

In the second run, an iteration without hits took 2.4 to 3 s, and one with nearly half of its planes resting 1.7 to 2.0. The first ten took 37 s. One machine was last in 54 iterations, at 1.6 times the median's work.
Screening took 11 s, the examination with the kernels 8, reading and backprojection 10, and the misfit with the writing 24, in which the nodes were idle and waited for the command.

## The full job, with a third of the bytes

**The question:** do the new codes, saves and set-up hold on 64 machines, and what does the 2048³ job take there?

One run of 757b5a2e, as in the first section but on other machines, took **405 s**, against that section's 492. Nothing failed, and the misfit was the same 0.0253. The volume was not compared with another.
It had 13% of hits and two saves, and a machine sent 15 GB in place of 33. The set-up took 41 s in place of 60.

**The slowest machines still set the pace.** The median one waited 164 s in the sums, and its cores were idle for half of the iterations' time. Two machines were last in 46 iterations, at 2.5 times the median's work.
The job neither moved rows from them nor left them behind. We have not found out why: its memory may have allowed no larger share, or a move's cost may have seemed too high.

## One machine

0514f8d9 and 0.5.0 in turn, three runs each with default settings, on 32 AMD EPYC cores with AVX2 and chips of fresh seeds. A 1024²×256 chip took 37.7 to 39.3 s against 51.1 to 58.3, and one of 384²×64 took 4.9 to 5.6 s against 5.0 to 6.4.

## The slab, thread by thread

**The question:** a third of the cores' time is idle in the slab's iterations. How much of that is behind slower machines, how much in a node's own serial stretches, and what fills the first iterations and the end? One machine has neither unequal hosts nor their dear fresh memory.

Two runs on 16 machines, with other chips. The second cluster's processors had only AVX2.

| Build | Seconds | 0.5.0 | GB between workers | Kernels, s | Iteration 1 | 2 to 19 | 20 to 40 | With hits | Writing |
|---|---|---|---|---|---|---|---|---|---|
| 94bb575a | 301 | | 317 | 22 | 10.9 | 3.4 | 2.7 | 1.8 | 26 |
| ff877b83, with a faster codec | 293 | 326 | 291 | 13 | 10.4 | 3.6 | 2.7 | 1.9 | 13 |

The second lost 17 s to [a move of rows](shares-by-speed.md#what-went-wrong).

**No node has serial stretches worth mending.** Whichever machine comes last in an iteration is busy for 87 to 94% of it. The others' idle time is their waiting for that one, twice an iteration: for its rows, and for its planes.
With hits, the median machine took 0.75 s for its rows and 0.7 for its planes, and the slowest 0.9 and 0.8. Which one is slowest changes within a few iterations, so shares can't follow it.
So every core-second counts in full, and bytes count by the 6.5 core-seconds that a gigabyte costs there.

- **The links' own bursts.** Sixteen machines that swapped 8 MB with each peer over plain TCP took 0.5 to 1.4 s, which is about 170 MB/s each. BBR and CUBIC made no difference.
- **Writing is the command's disk.** In the first run it took 630 MB/s for 8 s, 300 for 10 s, and then 10 s to sync.
- **The limit.** In iterations 20 to 40, FFTs and TV took 29% of the cores' time, or 0.77 s. Eighty such iterations, the first 12 s and the disk's 13 s come to 87 s, with nothing for codes, links, kernels or waiting. So 100 s is out of reach on these machines.

A third run, of 06b4818a on AVX-512 machines, took 284 s and sent 277 GB. It made no move, and spent 48 s outside its iterations. But it saved its state four times, and each save added about 5 s to the next three iterations.
Version 0.5.0 had reached iteration 70 after about 310 s on those machines, when they were released too early.

## The release

**The question:** what does 0.6.0 take for the slab and the cube on real machines, in memory and offloaded, beside 0.5.0 and its own `--no-cache`? Are the volumes right?

[The manual](../../../docs/performance/machines.md) lists the runs. Those of the slab on 16 machines are of 38d3f696, like the cube's of 275 and 635 s and the slab's of 139 s on 64. The other runs on 64 are of f432d1ca, whose set-up rounded more coarsely.
An earlier build, 282395f5, took 223 s for another chip on the same 16 machines, and 596 s under `--memory 2G`. Those two volumes were 0.0007% apart.

The volumes are right. Over boxes of 4³ voxels, the slab's largest change from the exact volume was 5 millionths of its dense parts, against 26 in 0.5.0. **Every goal in seconds is missed:**

| Goal | Measured | Outside the iterations | The median iteration | The limit |
|---|---|---|---|---|
| The slab on 16: 100 s | 223, 248, 257 | 49, in the slowest | 2.3 there | 87 s for FFTs, TV, screening and the disk alone, as above |
| The slab on 64: 55 s | 139, 169 | 53, 74 | 0.87, 1.01 | The command's machine. Its screening and its one disk took 30 and 50 s, and the nodes' FFTs and TV add 15 by count |
| The cube on 64: 150 s | 275, 305 | 39, 82 | 2.7, 2.4 | A node has the same voxels as in the slab on 16, so the same 62 s of FFTs and TV, and 39 s of ends. In the quicker run the leader waited 133 s in the sums for slower machines |
| The cube under `--memory 2G`: 300 s | 635 | 71 | 6.4 | The disk. In the offloaded slab a node moved 7 GB an iteration. At 1.7 GB/s, 80 of those take 330 s |

The 82 s include the loss of three slow machines. The cube is 3.7 and 3.3 times as fast as its `--no-cache` run of 1,017 s, which is the first time that the two were compared at that size.

**Offloading is slower than it was.** Version 0.4.0 took 516 s for that cube on other machines, with 63% of hits and a narrower state, which could spoil faint features. In the offloaded slab, a node's disk moved 1.3 GB/s, and its cores were idle for half of the time.
The planes' phase took 3 s in place of 0.85. There each node reads its kernels and what it owes from its disk, and the planes travel in small groups, each of which waits for the slowest machine. One whose host took a third of its time was idle for only 23%.
We did not try larger groups, which would take memory from the state.

**The plan was too tight there.** The largest of the 64 workers reached 2.03 GiB under a limit of 2, which is meant to cover its node's other processes too. The slab's reached 1.91. We have not found which buffer the plan misses.

### One machine

c47a9dfd and 0.5.0 in turn, three runs each, on 32 Zen 3 cores. [The manual](../../../docs/performance/README.md#one-machine) has the first's times. Version 0.5.0 took 48.6 to 56.9 s for 1024²×256, 24.6 to 30.5 for the demo's scan, and 4.5 to 5.0 for 384²×64.
So the medians gain 1.49, 1.74 and 1.12 times. The host was quiet only in the third round, where 1024²×256 took 33.3 s against 38.9 with `--no-cache`, or 1.17 times.
Before 636b00e9 added four exact steps, it had taken 31.8 to 33.0 s against 36.3 to 38.1, on a quiet host. The demo's scan took 13.9 to 14.1 against 14.9 to 15.5, and 384²×64 took 3.9 to 4.1 either way.
