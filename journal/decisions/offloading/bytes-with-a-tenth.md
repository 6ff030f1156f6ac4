---
summary: With a tenth of the state in memory an iteration moves 64 bytes a voxel exactly and 56 to 89 cached, so half of 0.5.0's time is out of reach
status: stands
release: 0.6.0
replaced: Its cached solve, by [no-ledger-on-disk](no-ledger-on-disk.md)
---

# The bytes, with a tenth of the state in memory

**The aims** were to keep the disk or the cores 85% busy, to take half of 0.5.0's time, and to come near the floor of 16 bytes a voxel and iteration.

A chip of 768²×192 on one node of three Xeon cores, under `--memory 420M`, where the cached state is 4.1 GiB. We counted each file's transfers, read and written together.

| Bytes a voxel and iteration | Exact | Cached, no hits | Cached, iterations 41 to 60 |
|---|---|---|---|
| The state | 28 | 21, with one replay | 21 |
| The data term, or the total with its mirror | 4 | 8 | 8 |
| The stack of planes | 27.6 | 8, and 18 in the first iterations | 3.4 |
| Held inputs | | 24 | 16 |
| Owed results | | 8 | 5 |
| Kernels | 4.1 | 4.1 | 2.5 |
| **All** | **64** | **73 to 86** | **56** |

The cached columns are from before the owed results grew to three bytes, which made the first iterations 89. They also had more hits than today's gate allows. Version 0.5.0 moved 61 and 86 in turn near iteration 20.

The disk was shared with other work, so no time can be compared. In the exact job it was busy for 33 of 38 s, by the whole machine's count, and gave that job 2.3 GB/s while the cores were half idle.
So there the pipeline is not the limit, and time follows the bytes: **about 0.9 of 0.5.0's, not a half.** The cached job used only one core's time, and moved 1.1 GB/s. So it misses the 85%.
With its files in tmpfs, a cached 512²×128 job still used only 1.2 to 1.5 of three cores, on an overloaded machine, and two fifths of its time went to making misses. Sharing that stage among the pool's threads gained 1 to 12% in two pairs of runs, which is within the noise, and was left out. The cause is not known.

## What the budget can still do

Nothing. A byte of memory spares four if it holds the stack and two if it holds state, and the stack already comes first. At the users' sizes the processes' 150 MB no longer count, and a tenth of the state is half of the stack: 52 bytes.

| By count, for the exact solve | Bytes saved | Why it was not built |
|---|---|---|
| Postpone every other write, as the cached solve does | 3 | The replay reads the kept answers again: 8 for 14 |
| Make each group of planes from the state, with no stack of inputs | 14, less 4 for each group | It pays only if nearly half of the stack fits in memory, and that memory then saves more |
| Planes in half floats, and an increment in place of the data term | About 8 | It is not exact: [see there](exact-on-one-machine.md) |

The floor of 16 reads the state once and writes nothing. Any design that writes 14 bytes of state in each pass moves 28.
