---
summary: Rows and planes follow the nodes' cores at first, and then their measured speed, by moves between two iterations
status: stands
release: 0.6.0
---
# Shares by speed

## The problem

Every iteration waits for the last node's rows, and then for the last owner's planes. That was [125 s of the full job's 492](where-the-time-goes.md).
A node with twice the cores added nothing, and one at half speed was [dropped](slow-machines.md), for 38 s without an iteration, or borne.

## What real machines do

`benchmarks/step_times.json` has every machine's time for its step, in each iteration of three real jobs on virtual machines of 4 cores.
Each figure below is the sum of the slowest node's steps, over that with even shares, if moving cost nothing. No share is over 1.3 times an even one.

| Speed is taken from | Cube on 64, to iteration 24 | On 57, from 25 | Slab on 16 | The same, again |
|---|---|---|---|---|
| A product of matrices, timed before the job | 0.85 | | 1.07 | 0.98 to 1.01 |
| A copy in memory, likewise | 0.95 | | 1.22 | 1.29 |
| The first iteration | 0.72 | 0.99 | 1.11 | 0.81 |
| The first four | 0.62 | 0.91 | 0.89 | 0.75 |
| All earlier ones, halved every ten, with a move after every few | 0.65 | 0.78 | 0.80 | 0.69 |
| **The same, and an unsteady node counts one deviation slower** | 0.63 | 0.77 | 0.79 | 0.70 |
| The whole run, with hindsight | 0.48 | 0.73 | 0.77 | 0.68 |
| The coming iteration itself, with no cap | 0.29 | 0.45 | 0.50 | 0.45 |

- **A probe before the job is worth nothing,** as it was in 0.1.0. So the first shares go by cores alone.
- **Only half of the waiting can be shared away.** The rest changes from one iteration to the next.
- **The price of a move decides the gain.** At 1, 2 and 4 iterations a move, the slab's 0.79 becomes 0.85, 0.86 and 0.92. A new epoch costs 10 to 30.

## The design

Rows move in memory, between two iterations of one epoch. No save, election or load takes part.

1. Each node's seconds on its rows and on its planes ride on the iteration's sum. The leader keeps candidate shares, and scores each only on the *next* iteration, so noise can't argue for itself.
2. Once the old shares have lost a quarter of a move's price, and the iterations left would repay it 1.5 times, it says so in the next sum. The following step sends no planes ahead.
3. A link's rate is its bytes over its time in transit, in the last iterations. With those rates the leader takes the best of three moves, or none: rows go across the whole team, or only among 8 or 4 ranks.
4. The solves stop. The saved arrays' rows and the kernels go to their new holders, one array at a time, and the entries begin afresh, as after a load.

A node's rows are one range, so the shifts add up along the ranks: on 64 nodes a move across the whole team sends nearly every row. Hence the neighbourhoods.

The budget is made anew for the largest share. That may grow only as far as every node still streams its planes, keeps their trends, and has the disk.
Unless the user asked for `--save-every`, it may take the memory in which saves are staged, once no save is in it. Otherwise the slab on machines of 16 GiB could grow by 1.05, and not 1.28.
So **an offloaded job keeps even shares**, as do GPUs and an approximate region. Between machines a job reserves a fifth more for this.

A node is still dropped for a slow link, or if no move is in prospect.

## What it gains

`python -m benchmarks.sharing` replays the rule itself on those traces. Planes are as slow as rows, links take 0.3 s of an iteration, and a move costs three iterations and its bytes.
Each figure is the iterations' time over that with even shares.

| A pair's link, MB/s | Cube on 64 | On 57 | Slab | Again | On busier hosts |
|---|---|---|---|---|---|
| 100 | 1.00 | 1.00 | 1.00 | 1.00 | 1.00 |
| 200 | 1.00 | 1.00 | 1.00 | 1.00 | 1.00 |
| 300 | 1.00 | 1.00 | 1.00 | 0.95 | 1.00 |
| 3,000 | 0.87 | 1.00 | 0.96 | 0.86 | **1.07** |

The rule's patience was chosen on these same traces. The last is from the run under "What went wrong".

So on busy hosts it gains little, unless the links are fast. It gains most where a machine is lastingly slower.

Four imitation machines of one core solved 512²×128, and one worker was stopped for 4 ms in every 8 (`--busy-nodes 1`). Other work disturbed these cores. These runs had an earlier, less patient rule. The iterations' seconds:

| | Each run | Median |
|---|---|---|
| No slow machine | 30.3, 35.6, 29.9, 30.6 | 30.5 |
| One at half speed, even shares | 52.5, 54.0 | 53.3 |
| **One at half speed, shares by speed** | 54.1, 39.2, 34.3, 29.7 | 36.8 |

The team's total speed allows 34.8 s, so the median reaches 95% of it, and the worst run 64%. Each moved after iteration 5, and the worst again after 30. A move took 0.15 to 0.6 s.
With cores of 1, 1 and 2, an exact solve of 384²×96 gained only 5%: most of its time is in the one thread that serves a node's links.

A move drops the planes' debts, as a load does. On eight scans with faint features, up to four moves left the largest local change at 1.3 to 6.5 millionths, against 1.2 to 5.9.
The hardest one's contrast changed by 0.9 to 9.4% with moves, and by 1.4 to 7.1% on two to ten nodes without any.

## What went wrong

- **On 16 real machines, the first rule's one move probably lost about 15 s of 389.** It came after iteration 9, for a node at 2.5 times the median's time, and took 10 s at about 200 MB/s.
  That node then recovered, and another was slow from iteration 47 on, but memory let no share grow by over 1.05. For want of memory, the seven iterations after the move were stacked.
  Five other moves were refused only after the solve had wound down for them. So the rule now knows the links' rates from the start, and its patience counts a move's bytes. That has not run on real machines.
- The links' rates were then probed with 8 MB after the first step, and again only once a move seemed due. But the data term's save fills the links just then, so a low reading was never corrected.
  In a replay of 64 nodes with two at 2.5 times the others' time, a reading of 50 MB/s allows no move, where 200 gives 0.74 of the time. We suspect that in the full job, which made none. The probes are gone.
- **With the iterations' rates, the next real move lost too,** about 17 s of 293. One node was at twice the others' time in iterations 9 to 12, and recovered soon after the move. The move took 10 s, and the next iterations 6 more.
  The rule had priced it at 1.5 iterations and its bytes. It now counts three, and expects shares to stay good for 30 iterations in place of 40. Replayed on that run's own figures, it makes no move. It still gives 0.74 with two of 64 nodes lastingly slow.
  Expecting a spell to last as long again as it has, as the rule for dropping does, made no move on any real trace, and was a dozen iterations late for those two nodes.
  A move among 256 nodes on 32 machines then took 39 s, or seven iterations. Both had reached well under half of the rate that the iterations showed, so a move is now priced at two fifths of that.
- The first model took all time outside the work to grow with the largest share. But much of it is the cores' handling of messages, which a slow node sheds too. It refused good moves until the kernel's time in transit told the two apart.
- Kernels are laid out for one vector width, so moving them between unlike processors gave a wrong volume. Such teams now make them again.

## What was weighed, and not built

- **Planes for whoever is free,** between machines. It alone could reach the last row of the first table, for the planes. But a plane's owner holds its kernel, 64 MB at 2048², and
  what its answers still owe, 16 MB. A deputy needs a copy of the first. The second changes in every iteration, and takes as long to send both ways as the plane takes to convolve.
- **Moving the entries with the rows,** which would spare about one iteration of a move. Their checksums and each node's history of keys are tied to its own rows.
- **Dropping the sum on damaged entries.** On real machines it took 0.06 to 0.15 s, all of it while the planes were still being convolved, and no plane waits for either sum.
