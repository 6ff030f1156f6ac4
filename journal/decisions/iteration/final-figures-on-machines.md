---
summary: What 16 and 64 machines say of the finished engine, and the limits that stop its targets
status: stands
release: 0.4.0
---

# The finished engine on separate machines

## The question for 16 machines

On 32 cores the job is about 1.4 times as fast as 3bf9bc0, but [single pairs on machines](on-many-machines.md) showed almost no gain. Processes on one machine share a disk and have free links, so they can't say why.
With a disk and a link for each node, how does the slab compare with 3bf9bc0, in memory and with `--memory 2G`? What do rounding and hits each give? What does a node killed while offloaded cost,
and what does a doubled team gain? Sixteen machines of 4 cores are the fewest that give each node the cube's load on 64, and the fewest for which the last two are promised.

## The question for 64 machines

The slab's target and the README's row are stated for 64 machines, where the ends are nearly half of the job and the slowest machine is slower than that of 16. One pair had run there, and no exact solve.
What do three pairs in turn and `--no-cache` take, and is the end really slower than 3bf9bc0's? The order within the pairs is reversed this time. The cube follows only if time is left.

## The answers

[Every run](#every-run) is listed at the end. The 16 machines ran 7e132ed5, and the 64 ran bbe1c515. The rule's later changes leave a tilted job of 80 iterations as it was.

| Target | Result | The limit |
|---|---|---|
| The slab on 64: 1.5 times 3bf9bc0, and 45 s | **Missed:** 1.14 times, 77 s | 30 s pass outside the iterations, and those mostly wait |
| The cube in memory: 1.5 times | **Missed:** 1.11 for the same load on 16 | The links |
| The cube with `--memory 2G`: 2 times | **Missed:** 1.47 and 1.37 for the same load on 16 | The same waits, and the pass over the disk |
| A node killed while offloaded: 1.25 times | **Not shown:** 1.05 and 1.40 of the two undisturbed runs | Those differ by more than the target allows. About 40 s passed before the job was back at iteration 35 |
| A doubled team: 1.5 times | **Missed:** 1.03 | The change took about 20 s, and iterations gained only 1.26 times |

### Why one machine's gain doesn't carry over

The faster code does show. In the best pair on 16, the leader's own steps took 17.6 s against 24.3. But it waited 46 s for planes and sums, against 47.
The workers send 128 GB against 139, since the safer rule spent what the packing saved. That is 8 GB a node, and its saves add about 6. At the 200 to 260 MB/s that a link reached,
those bytes need 55 to 70 s of the job's 96, and the tunnels take their cores from the solver. Iterations beside a save take 1.1 to 1.6 s in place of 0.6.

We changed nothing. The job makes three or four saves between its first and its last, and one fewer would gain about 2.5 s. But a kill already costs about all that its target allows.

With `--memory 2G`, one node's cores were 47% idle while its disk moved about 300 MB/s in and 230 out, with hardly any time in I/O wait. We guessed that the budget allowed too few threads, but it allows all four.
The leader spent 34 and 51 s in making misses, against 7 in memory. That stage reads and writes the held inputs. We did not profile it further.

### The end that seemed 4 s slower

| Seconds of writing | Now | 3bf9bc0 |
|---|---|---|
| 16 machines | 7.4, 3.7, 6.5 | 4.7, 7.6, 4.1 |
| 64 machines | 11.7, 7.5, 9.2 | 4.1, 8.2, 10.3 |
| 16 with `--memory 2G` | 16.3, 22.8 | 13.0, 14.3 |

In memory each version won three pairs of six, and one version's runs differ by up to 6 s. In the earlier traces, both versions' writing settled at 320 to 440 MB/s, with the command's machine
waiting for its disk or losing a third of its time to its host. 3bf9bc0 had kept a first burst of 700 MB/s for a few seconds longer, which explains the difference. So we take it for the disk's noise, and
the code's differences gave no other cause. Both offloaded pairs were slower, though the run with a kill wrote in 12.4 s. Two pairs don't settle that.

### Leaving slow machines behind may not pay

Five runs dropped machines, one of them 3bf9bc0's. Four went at once on 64, which was that rule's first use on real machines. The three slab runs that dropped any were each the slowest of their three.
Both jobs of 240 iterations dropped a node for a delay of 0.1 s, which blurs the doubled team's figure. A machine that was dropped on 16 served the next jobs without being dropped again.
No run shows what keeping it would have cost, so a [model](slow-machines.md#hosts-that-are-busy-in-spells) later chose a stricter rule.

### What was not measured

Time ran out before a third offloaded pair, and during the cube on 64. The files of the command's machine failed to come back, and we gave both clusters back without noticing.
So after the first seven runs only the printed summaries remain, and the drift on 64 is known only through the distances from 3bf9bc0's volume.

## The question for 1,000 machines

One machine has counted a thousand nodes' connections, and 441 machines have run the cube. Neither says whether 1,000 one-core machines solve it twice as fast as 256 of them, or what a killed one costs there.
No smaller cluster can. The plan is one job on all of them, one with a kill, and the cache's record. Then all but 256 are given back before the last job.

The request was refused, as it had been before: no cluster of over 500 machines could be had. We took no smaller one, since [441](on-many-machines.md) had already shown what that can.
The row stays unmeasured. From 256 to 441 machines the time fell as the team's size to the power 0.53, which would give 2.07 times at 1,000. A fixed part plus a part that is shared out fits the same two runs, and gives 1.8.

## The question for 32 small machines

The doubled team and the offloaded kill were each run once, beside dropped nodes, and the first on only 8 nodes. Since then a resumed solve rounds its first misses, and a busy host is borne for longer.
Processes on one machine share its cores and its disk, so more of them gain nothing. What does a long job gain when 16 nodes become 32, what does an offloaded kill cost on 16, and is any healthy node dropped?
Machines of one core are the smallest that can say.

## Changes of team, a second time

### What processes on one machine showed

**A resumed solve sent its first iteration unrounded,** since its new planner knew no step. The save now holds the last step's size, which a narrow solve rounds by.
One node's bytes in that iteration, on three nodes at 96 pixels, as a share of those before. Drift stayed under 0.02%.

| Resumed at iteration | 10 | 40 | 70 | 79 |
|---|---|---|---|---|
| A chip | 54% | 62% | 78% | 88% |
| Tissue | 48% | 57% | 72% | 81% |

Its gain in seconds was not timed by itself. A wide solve still sends that iteration whole, since 16 bits may be too few for it.

**Part of an iteration doesn't shrink with the team.** A node gets one answer for each missed plane, however few rows it has, and its halos keep their size. A 640²×160 chip took 135, 84 and 66 ms
of each worker's core an iteration on 8, 15 and 32 nodes. So only a job with much work for each node can gain 1.5 times, and the earlier one had iterations of under half a second.

### The question for 32 machines

With iterations of over a second, what does doubling from 16 nodes gain, and what does an offloaded kill cost? Both are promised from 16 nodes on, and machines of one core are the smallest that can say. They ran d23c7029.

| Target | Result |
|---|---|
| A node killed while offloaded: 1.25 times | **1.22,** at one moment, 19 iterations after a save. At the end of the longest gap that we saw, of 28, it would be about 1.29 |
| A doubled team: 1.5 times | **Missed:** 1.37 |
| No healthy node dropped | None in five jobs, where 100 were asked for. The rule has become stricter since |

Iterations gained 1.66 times, from 1.15 s to 0.69. But 50 s of either job lie outside them, the first twelve took 29 s on the small team, and the change took 22: 9.5 for its save and election, 5.4 for loading,
and 7 for three iterations in which most planes miss. A change that cost nothing would have given 1.48. At these paces the job reaches 1.5 from about 630 iterations on, which we did not run.

| Not built | Why |
|---|---|
| Saving the cache's entries too, so that a new team starts warm | It would spare those 7 s, but make every save of every job larger |
| Handing the state straight to the new team, without a save | At most 9.5 s, for 1.42, and a second way to move state |
| Saves twice as often, so that a kill at any moment meets 1.25 | Each cost the offloaded job about 2 s, so every undisturbed job would take about 5% longer |
| Telling a new epoch how long saves take | It guesses too little, and so saves once early, for 1 to 2.5 s |

## The question for the cube on 64 machines

The full job, with more state than memory, has never finished on this engine. The slab on 16 machines was meant to stand in for it, but the one cut-off run on 64 was nearly twice as slow as that.
Does the cube finish with `--memory 2G`, with the volume that it gives in memory, and how do both compare with 3bf9bc0? The targets name 64 machines of 4 cores, and fewer have not predicted them.

It finished, at 2a349208; `docs/performance/machines.md` has the runs. They are single pairs, and 3bf9bc0 dropped a slow node in both of its own, where this version kept all 64.

| Target | Result | An iteration's median, before and after widening | 3bf9bc0's at those iterations |
|---|---|---|---|
| In memory: 1.5 times | **Missed:** 0.95 | 1.40 s, 1.73 | 2.27 with its slow node, 1.21 |
| `--memory 2G`: 2 times | **Missed:** 1.76, or 1.71 by the commands' exits | 3.49, 4.92 | 8.91, 8.98 |

The slab had not predicted that the cube would widen. That took 12 s, its saves then took up to 39 s each, and an iteration sent 4.8 GB on average, against 3.2 to 3.6 in 3bf9bc0's last epochs. Had the offloaded job kept its narrow pace, it would have met the target.
The limit on a narrow state's range mends [a wrong answer](../../bugs/reuse/small-markers-in-a-narrow-state.md), so we did not raise it without measuring drift at this size. Smaller chips didn't reproduce the widening.
The command's survey of the generated views also took 18 s against 8. Neither has had a real attempt yet.

## Every run

The machines had 4 cores and 16 GiB, and the job was the 2048²×512 slab from file to volume, unless a table says otherwise.

### Against version 0.3.0

The two versions ran in turn on the same machines. A run with a star left slow machines behind.

| Machines | 0.4.0 | 0.3.0 | Gain of the median | A usual iteration | GB sent, without saves |
|---|---|---|---|---|---|
| 16 | 134\*, 96, 108 | 122, 114, 120 | 1.11 | 0.67–0.89 | 128 |
| 16 with `--memory 2G` | 204, 272 | 300, 373 | 1.41 | 1.6–2.1 | 133 |
| 64 | 63, 79\*, 77 | 87, 85, 92\* | 1.14 | 0.35–0.48 | 145 |

Undisturbed runs had 65% of hits. With `--memory 2G` a worker's peak was 1.83 GiB, against 6.6 without.
Those runs kept one copy of the offloaded total of the results. Later versions write two.

### What the cache gives

One run each, but the last row has the medians from above.

| | Seconds on 16 | GB sent | Seconds on 64 |
|---|---|---|---|
| `--no-cache` | 773 | 2,739 | 417 |
| Rounding without hits, in a copy whose planner misses every plane | 209 | 252 | |
| The default | 108 | 128 | 77 |

So on these links rounding gives 3.7 times, and hits 1.9 times more. Faster links would gain less.

On 16 machines the first cached volume was 0.06% from the exact one, and 0.4.0's others were within 0.08% of that first.
On 64, every volume, the exact one too, was within 0.23% of one from 0.3.0. Distances are estimated from random sums over all voxels, as in `benchmarks/drift_in_place.py`.

### What limits the job

- **The links and the slowest machine.** The leader spends 60 to 80% of its iterations waiting for planes and for the sums over all nodes.
- **Saves** are nearly half of the bytes on a node's link, with 16 machines.
- **The command's machine.** On 64, an undisturbed job spends 30 s outside its iterations. Writing the volume to that one disk takes 8 to 12 s.

### A lost node, and new ones

`separate_machines.sh` has `doomed` and `late` nodes for these cases. Each figure is one run, and a star marks one that left a slow machine behind.

| Case | Machines | Seconds | Without it | Ratio |
|---|---|---|---|---|
| A node is killed at iteration 40, and the job goes back to 21. 1280²×320 with `--memory 600M` | 16 of one core | 170 | 142, 137 | 1.22 times as long |
| The same near iteration 35, back to 20. 2048²×512 with `--memory 2G` | 16 of four cores | 286 | 204, 272 | Too noisy to tell |
| The team doubles at iteration 12 of 300. 1536²×384 | 16 to 32, of one core | 296 | 407 | 1.37 times as fast |
| The same at iteration 4 of 240 | 8 to 16, of four cores | 164\* | 168\* | 1.03 |

The first row's undisturbed jobs shared the command's machine with another job, which may flatter its ratio. The runs with four cores came before 0.4.0's stricter rule for dropping machines.
None of the five jobs with one core dropped any. Each volume was within 0.07% of the undisturbed one.

A kill costs about 12 s and the iterations since the last save, which were up to 28 in the first row's jobs.
Doubling repeats no iteration, but takes about 20 s. Iterations then ran 1.66 times as fast with one core a machine, and 1.26 times with four.

### The 2048³ job

`benchmarks/separate_machines.sh job` on 64 machines of 4 cores, and one of 4 for the command. The nodes generate the frames and keep the volume, so no one file is read or written.
There was one run each, in turn, and the seconds are from its report.

| Memory | 0.4.0 | 0.3.0 | GB sent | A worker's peak, GiB |
|---|---|---|---|---|
| Ample | 224 | 213\* | 383 | 7.4 |
| `--memory 2G` | 516 | 910\* | 395 | 1.9 |

From iteration 24 this chip's state had 0.4.0's 14 bytes a voxel, so it sends about 1.4 times 0.3.0's bytes for each iteration. Both runs had 63% of hits.
Their volumes are 0.05% apart, and the first is 0.17% from 0.3.0's. The exact solve was not run.
