---
summary: The 2048³ job is right on 1,024 nodes and survives a lost machine, once a window bounds each machine's bytes in flight
status: stands
release: 0.6.0
---
# A job on 1,024 nodes

Each question was written down before its machines were started.

## The first question: does a team of 1,024 work at all?

Four cores hold about 270 nodes, whose idle timers then fill them, so one machine says nothing of 1,024. Do so many start, solve, save and survive a lost machine, and which steps take longer than on 256?
A grid of 2048 is the narrowest that has two rows for each. A slab of that width fits 32 machines of 8 cores with 32 nodes each. The same machines with 8 nodes each show where a node of the cube spends its time.

### Mended before any machine was started

These came from reading and counting. None was timed by itself.

| What grew with the team | Before | Now |
|---|---|---|
| A relay unpacked all that it passed on, and packed it again | Twice the work on Rice's code | It passes the bytes on |
| The tree of sums was a heap, so the first machines were the parents of all | Up to 64 sums into one machine | A branch is a range of ranks: at most 15 |
| The references went down a binary tree of ranks | A machine sent them 16 times | Twice |
| Even groups slid off their machines once a node was missing | | They follow the machines |
| Each of a machine's nodes took its whole link for its own, in choosing the codes | | All its cores count |

### The answer

It works. Each figure is one run of the slab, 2048²×512, on AMD EPYC machines with AVX2.

| Run | Seconds | To the first iteration | Iterations 3 to 10 | 11 to 20 | etcd calls and KB, for each node |
|---|---|---|---|---|---|
| As it was | 228 | 51 | 29.6 | 21.2 | 69, 142 |
| Planes dealt evenly, TCP's usual 200 ms before a retry, and a machine cut off at iteration 42 | 289 | 43 | 15.6 | 14.7 | 106, 175 |

The two volumes were 0.0006% apart.

- **Half of the machines owned all 513 planes,** since those were dealt to the first ranks. A round now goes to pairs of ranks in the order of their reversed bits.
  For the cube a machine then has 8 to 10 planes, where 30 machines had 16. We credit the gain to this: the longer wait hardly changed the count of needless retries, and was not kept.
- **A worker made 20 calls to etcd before its first iteration,** of which nine read the same two keys. It now makes 12.
- **The recovery took 65 s,** of which 38 were the wait for one node's load. All but two loads took about 11 s. We did not find the cause.
  A holder that was late made that node ask every disk of the cluster, which now needs a second failure. A slow read is logged, and a holder on the same machine goes first.
- **Nearly every iteration named up to 485 links as lossy.** The team's own bursts caused that. Losses on several links are now named only if they delay it.

**A wrong guess** was that the number of connections sets the pace, and that a third hop should leave one for each pair of machines. Plain TCP from all 32 machines to all, in seconds:

| Connections for each pair | 36 MB a machine, median of five | 220 MB, two runs | Packets that a sender's queue dropped in those two |
|---|---|---|---|
| 32 | 0.24 | 2.5, 2.0 | 445 and 3,034, on two machines |
| 4 | 0.19 | 2.7, 1.2 | 113 and 0 |
| 1 | 0.29 | 1.1, 1.9 | 0 |

So the hop was not built. Cubic was no better than BBR. A machine carries 100 to 200 MB/s while all send.

## The second question: relays on 256

On 32 machines of 8 nodes, planes go directly, in about 2,500 messages a node and iteration. Through relays on their own machine they would take 400, and no more bytes on any link. Which is faster for the cube?

It was not answered, since the job collapsed. Planes of floats still went directly, over 2,000 connections a machine.

- Round trips rose from 2.5 ms to 200, and each machine's queue dropped 16,000 to 51,000 packets. One connection sent 19% of its bytes twice.
- TCP backed off, so iterations took 10 to 32 s with two thirds of the cores idle.
- Pulses and pings were lost too. Live nodes were found dead, and the job began again on 252.

A test of plain TCP with smaller buffers failed to connect, and gave no figures. Three cures were weighed:

| Cure | Packets under way from a machine of the 1,024, whose queue holds 2,000 | |
|---|---|---|
| None | 10,000 as they begin, and more later | |
| The least useful send buffer | 2,000 | It also holds a halo to 50 MB/s |
| A third hop | 1,270 as they begin, and more later | |
| **A window of 16 MiB for the machine** | 280 to 480 | `team/window.py` |

The window's share is one node's. It counts what the kernel has yet to see acknowledged, so it needs no messages, and it waits only if that is still too much when it asks. Receivers acknowledge at once.
With it, groups that are machines relay everything, and their nodes save in two packs each instead of four.

## The third question: the cube on 1,024

Does the window keep the queues short? Is the cube 2.5 times as fast on 1,024 nodes of one core as on 256, does a lost machine cost at most 1.25 times, and is the volume the exact solve's?
Only 128 machines of 8 cores can say. The cluster starts as 32, and grows only if the job runs well on those.

### The answer

The job is right on 1,024 nodes, and survives a lost machine. **Both aims for its time are missed.** One run each, in this order, on one build and on AMD EPYC machines with AVX-512.

| | 256 nodes | 1,024 | 1,024, and a machine destroyed at iteration 40 |
|---|---|---|---|
| Seconds | 592 | 308 | 551 |
| To the first iteration | 57 | 49 | 63 |
| The median iteration | 4.3 | 2.5 | 3.3 |
| In it, the median node's work on its rows | 1.00 | 0.34 | 0.33 |
| The slowest node's | 2.5 | 1.4 | 1.6 |
| Time lost to the host: the median machine, and the worst | 8%, 42% | 8%, 52% | 7%, 43% |
| Seconds in which a save ran | 368 | 124 | |
| etcd calls and KB, for each node | 368, 104 | 74, 63 | 160, 110 |
| A worker's peak, GiB | 3.2 | 1.2 | 1.3 |

The second volume was 0.0007% from the first, and the third as far from the second. The exact cube would have taken about 100 core-hours more, and was not run.
A 2048²×64 chip on the remaining 1,016 nodes took 77 s, and was 0.0005% from the `--no-cache` volume of one node.

**The window works.** A machine's queue dropped at most 2 packets in the whole job on 256, where it had dropped 16,000 or more in eight iterations. On 1,024 the median was 2, and the most 761.
No epoch ended for a false silence, though one agent was wrongly found dead on 256. The relays for all pieces and the fewer packs came with the window, so its gain by itself is unknown.

### Why 1,024 are 1.92 times as fast, and not 2.5

- **The slowest machine.** Twelve of the 128 lost over a fifth of their time to their hosts. The median node worked on its rows for 27 s in all, but each iteration's slowest for 113, and planes wait for such machines too. Two thirds of the cores were idle.
  Two rows are the least that a node can hold, so a slow one can't be given fewer.
- **The start** hardly falls: 22 s pass before there is a team, of which the command's screening takes 13.
- **Owners.** The fullest has 2 planes against 5, so that part is at most 2.5 times as fast.

**The ratio flatters the large team.** The run on 256 spent 39 s on one move of rows, which is now priced higher, and its iterations took up to 18 s beside saves. The medians' ratio is 1.7.

### Why a lost machine costs 1.79 times, and not 1.25

| Of the 243 s more | |
|---|---|
| The run was slower before the loss | 23 |
| Five seconds of silence, and the election | 10 |
| A new mesh | 7 |
| Loading. The median node took under 4 s | 62 |
| Iterations 16 to 40 again, beside new saves | about 95 |
| The rest, with a third row on 16 nodes and a save nearly always running | about 45 |

The aim allows 77 s. Even with every load as quick as the median, going back 25 iterations exceeds that. A save takes 25 to 48 s there and slows the iterations beside it, so saves can hardly be closer.
We think that the aim needs a cheaper save.

The log now showed why a load is slow: a holder on a busy host answers, but takes up to 21 s over one task, and so never counted as late. It now does after 3 s, and the other holder takes over.
That has not run on real machines, and can't help where the slow holder is the only one left.

### The layout's aims

| Aim | On 1,024 nodes | On 1,000 |
|---|---|---|
| Halos are under a quarter of the bytes | By [count](blocks-for-a-thousand.md), 10% of those on links and 32% of all | 10% and 31% |
| The busiest is within 1.15 of the mean | Rows 1.00. Planes 1.62 for a node, and 1.01 for a machine | Rows 1.46. Planes 1.58, and 1.19 |
| The least memory falls, from 1,230 MiB on 64 to 512 nodes | 973 | 1,117 |

So for single nodes they are missed. Of the 973 MiB, 410 are the processes and the halos, and 134 one thread's work on a whole plane.
