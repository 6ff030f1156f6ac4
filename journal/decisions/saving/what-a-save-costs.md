---
summary: A save takes 2 core-seconds a GB beside the link's 7; packing would gain a tenth of that, and sending the parity or waiting for gaps nothing
status: stands
release: 0.6.0
---

# What a save costs

Where links cost 7 core-seconds a GB, cores are the limit. So we counted each step's, for a GB of state: `python -m benchmarks.state.save_steps`, on a busy Xeon.

| Step | Core-seconds |
|---|---|
| Staging: a copy, and checksums for 0.10 | 0.25 |
| Parity, on both holders | 0.74 |
| The partner's checksums | 0.10 |
| Sockets on loopback, both ciphers and both direct writes | 0.90 |
| The commit | 0.05, and 0.2 for each GB of the data term |
| A tunnelled link, as [measured on real machines](../iteration/where-the-time-goes.md) | 7 |
| **All** | **9** |

For the slab's 1.9 GB a machine, that is 4.3 s of four cores. So [fewer saves](saves-by-their-cost.md) gain whole multiples of that, and everything below gains fractions.

## Packing

Bytes a voxel after 40 iterations of a 384²×96 chip, and of tissue. Differences are those of the values' bits as integers.

| Array | Raw | Differences, with one width for 16 | Differences, in byte planes under zstd |
|---|---|---|---|
| `volume`, along x | 4 | 3.38, 3.34 | 2.94, 2.88 |
| `ahead`, from `volume` | 4 | 2.60, 2.45 | 2.28, 2.12 |
| The dual | 6 | 6 | 6 |
| The state | 14 | 12.0, 11.8 | 11.2, 11.0 |
| The data term, along x | 4 | 3.00, 2.95 | 2.83, 2.80 |

A model's prototype had found 10.2 to 11.3 with zstd. The dual is noise, and so are the two low bytes of every float.

| For a GB of state | Saves, of 8.8 core-seconds | Costs | Gains the slab, with its two saves |
|---|---|---|---|
| zstd | 1.8 | 1.1 at the measured 2 ns a byte, and the planes' shuffle | Under 0.5 s |
| Widths, in native code within the staging | 1.3 | About 0.2, by estimate | 0.8 s |

Neither was built. The better would gain under 1% of the job on the dearest links that we have, and lose on real network cards. It would take a second kind of tile, which depends on a tile of another array, and native code in the path of every load.

## What else was weighed

| Idea | Verdict |
|---|---|
| Send the parity to the partner | It saves 0.37, and its 3.5% more bytes cost 0.28 |
| Send only while this node waits in a sum | Both ends pay, and the machine that all wait for was idle for a tenth of its time. Where the link is the limit, [the small window](less-to-redo.md#how-a-save-travels) already fills the gaps |
| A lower priority for the saving threads | Three quarters of the cost is in the tunnels' processes, and a starved thread can hold the interpreter's lock |

None of these was run.

## Against the disk's rate

A save of 768 MiB from `open_state`, with both copies on one disk and three busy Zen 5 cores for everything, took 0.7 to 0.95 s: 34 to 56% of the rate of two plain files, which took 0.37.
Staging took 0.07 s, the two copies 0.66, the commit 0.02 and deleting the last save 0.11. So even copies at the disk's full rate would give 65%, and the aim of 70% needs a save that returns before the old one is gone.
The copies' 1.6 core-seconds a GB are spread out: parity 0.5, checksums 0.15, and the rest in the kernel and the interpreter.

| Tried, in turn, six saves or more each | Median seconds |
|---|---|
| As it is | 0.87 |
| The partner receives a block while it writes the last, and the parity is appended beside the block's write | 0.93, with 2.1 core-seconds a GB |
| Three packs side by side | 0.87 |

Neither was kept.

## A save in every iteration

A model's stress test of 0.5.0 found 2.5 times the job's time, in memory and offloaded. On three Xeon cores it was then 1.6 and 2.3 times in memory, at two sizes, and 3.2 times offloaded. On Zen 5 cores, whose iterations are faster, it was 2.6 times in memory and 1.8 offloaded, for 24 iterations at 512²×128 on two nodes (31 s against 12, and 84 against 46).
Now that such a job [has no hits and rounds finely](../reuse/clearing-debts-before-a-save.md), 80 iterations of a smaller one take 3.0 and 1.5 times, in [single runs](../../../docs/performance/cluster.md#what-saves-and-failures-cost).
A save itself is no cheaper than it was, and the default job beside it has fewer. An offloaded one moves 64 bytes a voxel, more than an iteration: it reads the state, writes its own copy, reads that to send it, takes a partner's, and verifies the data term.
