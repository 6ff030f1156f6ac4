---
summary: Drop a lasting straggler, and don't move its rows
status: stands
release: 0.1.0
replaced: For nodes whose work is slow, by [shares-by-speed](shares-by-speed.md); its lateness, by the last section
---

# Leaving a slow machine behind

## The problem

Every iteration waits for its slowest node. One link at 200 Mbit/s made every iteration 3.5 times as long, and one machine with a third of
its cores 1.35 times.

## Options

| Option | Result |
|---|---|
| Fewer rows for slow machines, from a probe at the start | It was in a86eac3. On 64 machines the slowest node still took 1.5 times the mean, and on 8 imitation machines the job took 11.2 to 11.6 s without it and 11.2 to 11.3 with it. Retired |
| Moving rows in mid-job | Replayed on traces of 64 machines, it saves 2 s of 68 (`deciding-early.md`). It needs a second way to move state, and does nothing for a slow link |
| Fewer planes for a slow owner | A node's link carries as much for its rows as for its planes, so this removes half at most: 13.2 s became 12.5 s |
| Late answers | They hide a slow owner, but not slow rows, which every plane needs |
| **Dropping the node** | It is the recovery that exists already, begun at a save. It costs about 30 iterations: the save, the load, a cold cache and fewer nodes |

## The rule

Each node notes how long after the others' each peer's rows and answers come, and those figures ride on the iteration's sum. The
leader takes the node whose median over five iterations is the latest. Its delay is measured against the latest of the others, except its
two neighbours, which wait for its halos. It is dropped once it has cost a fifth of a regrouping, and the iterations that are left would
repay one. That fifth doubles with each node dropped, so that moving slowness can't thrash.

The team stops for a save and goes on from it. But if the slow link would need longer for the node's tiles than the team would to redo
the work since the last save, it goes back to that one.

## What it costs

The slab on 16 machines, from a quarter of the way on. One run each, against 145 s undisturbed.

| Event | Seconds | Dropped after iteration |
|---|---|---|
| A third of the cores | 172 | 14 |
| A link at 200 Mbit/s | 257 | 7, and back to the start |

Neither meets its aim, of 1.1 and 1.3 times. A regrouping alone costs a fifth of so short a job. The link slowed just before the iterations in which
everything misses, and iterations 2 to 7 took 116 s. The later ones should have taken 2 to 4 s by their bytes, and took 7 to 21,
probably because TCP backs off behind the narrow link.

A rule that dropped a link after one iteration, if that had cost a whole regrouping and it was three times as late as any other, would have saved
72 s of this trace. In its one trial on real machines it didn't fire, so it was taken out. Judging a link while an exchange is still under way was not built.

Eight jobs that shared 16 machines dropped seven nodes between them, for delays of 0.1 to 0.6 s that were one another's work. So nobody is now
dropped while another job runs. The mixed jobs were not timed again.

## What failed

Every one of these passed on imitation machines, and failed on real ones.

- **Only rows' lateness was measured.** A slow link delays answers most, and went unseen: 527 s for a job of 138 s.
- **The save before dropping went through the slow link**, with the data term in it, which the estimate had left out.
- **The first iteration was taken as the usual one.** It has no planes, so all later ones looked slow, and after a crash two healthy
  machines were dropped.
- **A usual iteration was estimated from a single one**, as its time less the delay. One long delay made it look short, and a regrouping
  cheap. A machine on one core was then dropped for a delay of 0.3 s, and the job took 189 s where bearing it would have taken about 167. An
  undisturbed cube dropped two machines, and took 208 s in place of 142.
- **A link that was slow from the start set the usual pace**, so redoing eleven iterations seemed dearer than a save through that link.
  In that run the slow node also seems to have stayed in the team afterwards; its log was lost, and two later runs didn't repeat it.
- **A streak of slow iterations was required.** Late answers move a delay into the next iteration, so streaks broke, and a slow link
  was still in the team after 12 iterations.

Machines that share a host are sometimes really slow. With medians, three of about ten undisturbed jobs on 64 still dropped one. In the exact job
iterations then fell from 11 s to 4.4. The cached slab took 89 s, where others took 68 to 72; we can't say what it would have taken otherwise.

## Hosts that are busy in spells

[Four of 14 undisturbed jobs](final-figures-on-machines.md) on virtual machines dropped a node, two of them for 0.1 s an iteration. The rule took any slowness of 3 s to last to the job's end.
But a busy host recovers, while the dropped node's work stays with the others.

`python -m experiments.cluster.busy_hosts` models that with the real rule. Its spells are a guess that fits the share of time that we saw machines lose; no trace of them was kept.
Each cell has the share of jobs that dropped a machine, and the mean time over that of never dropping one. There were 100 jobs, or 40 of the longest.

| Rule | 80 iterations | 240 | 1,000 | Time with one machine at half speed for good: 240, 1,000 |
|---|---|---|---|---|
| Slowness lasts to the end | 11%, 1.000 | 64%, 1.022 | 100%, 1.048 | 0.86, 0.77 |
| A delay under half of an iteration is a spell, with an even chance to get twice as old | 2%, 1.007 | 24%, 1.000 | 65%, 1.013 | 0.90, 0.76 |
| The same under 0.6 | 0, 1.000 | 21%, 1.000 | 65%, 1.014 | 0.90, 0.76 |
| **And it must repay at half of its likely length** | 0, 1.000 | 0, 1.000 | 25%, 1.001 | 1.00, 0.79 |

Under the old rule, 45 of the 64 jobs of 240 iterations that dropped a machine lost by it. The price of the new one is that such a job now bears a machine at half speed.
A node that causes over 0.6 of each iteration goes as soon as before; that share was [later lowered](../../bugs/cluster/a-node-that-doubled-iterations-was-kept.md). Our first version charged for the dropped node's work only during the spell, and 84% of the longest jobs still dropped one.

## A slow link behind relays

A slow relay makes the owners that it serves late, so three nodes of nine seemed equally slow. The kernel counts for how long each connection has had data to deliver, and how much of that
was the reader's fault. Relays can't blur this: all of the slow node's connections are slow, and only one of each partner's. A team with relays now adds those seconds to the iteration's sum,
and the same rule judges them beside the lateness.

Nine imitation machines in three groups at 500 Mbit/s, on four cores. One link falls to 8 Mbit/s at iteration 8. Medians of the last five iterations, one run each:

| Slow | Its lateness, and the others' highest | Its time in transit, and theirs | Dropped after | The job, s |
|---|---|---|---|---|
| Neither way | 0.00, 0.05 | 0.03, 0.06 | | 22 |
| Both ways | 0.18, 0.19 | 0.81, 0.05 | Iteration 13 | 31 |
| Inwards | 0.08, 0.48 | 1.02, 0.05 | 14 | 33 |
| Outwards | 0.34, 0.23 | 0.95, 0.09 | 12 | 29 |

It costs one system call for each partner and iteration. It has not run on separate machines.

## Links and work, judged apart

A link of 100 Mbit/s still doubled a job's time, since the set-up and six iterations went through it first. One that lost 5% of its packets was kept, and nobody was told.
The cause was one measure, lateness, for two faults. It could not tell a busy host, which recovers, from a bad link, which doesn't, so it had to be patient with both.

Lateness is gone, with its counting in every message. Each fault is now read where it arises:

- **Work** is a node's own seconds on its rows and planes. It first [gets a smaller share](shares-by-speed.md), and the old rule judges what remains.
- **A link** is judged by the kernel's counts on every team: its time in transit, and the bytes that were sent again. One that has four times the others' median is named after four iterations and 2 s.
  It goes if it costs a quarter of an iteration, and the iterations left repay ten.
- **Before the set-up,** neighbours swap 1 MB, and 4 MB more if one link looks slow. A link under 256 Mbit/s with four times the others' time is left out at once, when that costs only an election.
  This too takes the kernel's count, since by the clock a starved worker looks the same.
- **A lost last packet** held the whole team for TCP's 200 ms. The mesh now asks for 50 ms, which Linux allows from 6.15. At 25 ms, the iterations under 5% of loss took 13.1 and 15.6 s, against 19.4 and 19.5.
  We took 50 to stay above a delayed acknowledgement.
- **A pause was counted twice.** Transit is read before an iteration's sum, so a link that fell silent in that sum showed in the next, short iteration: 4.9 s in one of 0.03 s. Only the longest iteration was left out of the means.
  Seed 344 of the fault campaign thus dropped a sound node after 12 s of silence, and repeated four iterations. An iteration with over twice its own time in transit is now skipped; recorded jobs on shaped links have at most 1.6 times.
- **Needless repeats** at first counted as losses, so an independent test, run by a model, was told of lossy links in 9 of about 45 jobs with sound links and starved workers.
  TCP probes a peer that is late to acknowledge, and that peer then reports the duplicate. Such repeats are now taken off: all 348 on four sound machines that shared one core, and under a tenth of 9,413 in two jobs of which one had a lossy link. That was still named.

A 384²×96 chip on four imitation machines of one core at 1 Gbit/s, on cores that other work disturbed. One run each:

| | Seconds | On three sound machines | What happened |
|---|---|---|---|
| 100 Mbit/s from the start | 34.2 | 34.6 | Left out before the set-up |
| The same from the second iteration | 39.1 | 27.7 | Dropped after four iterations, and the set-up was done again |
| 5% of packets lost, both ways | 27.0 | 27.7 | Named, and kept |

The first row is from `benchmarks.state.failures`, whose job fetches its scan from the command. Before the change, its 256²×64 job took 29.6 s against 12.6. The second row misses the aim of 1.3 times.
Nodes that share a machine are not tested before the set-up. Later they go together.
