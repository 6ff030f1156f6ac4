---
topic: An iteration of `recon`
summary: Drop a lasting straggler, and don't move its rows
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
