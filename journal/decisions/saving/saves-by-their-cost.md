---
summary: A job measures what its saves cost the solve, spends a twentieth on them unless a crash would repeat two fifths, and sends its last iteration only if the writing drags on
status: stands
release: 0.6.0
---

# Saves by their cost

## The problem

[The slab on 16 machines](../iteration/where-the-time-goes.md) made six saves of 30 GB in 330 s. Each lasted 17 to 23 s, and the last, beside the writing, stretched the end by 10 s.
[The schedule](less-to-redo.md) kept a crash to two fifths of any job, however short. So a job of 15 s on four imitation machines saved four times, to spare a crash a few seconds.
It knew only how long a save lasts, and not what it costs: 2 to 4 s of 12 on real machines, and 0.1 s of 1.9 where only the link is busy.

## What can be had

Saves of cost c at gaps of g take c/g of a job of T seconds, and a crash loses over g/T. The product is c/T, whatever the schedule.
So 5% for saves and 15% for a crash need **c under 0.75% of T**, and less once the restart is counted. In 80 iterations that is half an iteration, at any size.
Where links cost 7 core-seconds a GB, a save costs several iterations. There one aim must give way, and it is the crash's, since most jobs have none.

## The rule

- The cost is measured: what the iterations beside a save took beyond the median of the five quiet ones before it. The pace also changes by itself, so the mean of five saves is used, held between a twentieth of a save's duration and all of it.
- Saves are as few as keep the worst crash, with its restart, under 15% of the job or 90 s. That is 15% of ten minutes, so shorter jobs aren't burdened.
- They are never more than 4.5% of the epoch's time pays for, with those already made.
- There is always one of the state, and one every ten minutes.

`tests/jobs/save_rig.py` simulates a job. For ten minutes, with the time to notice and to load added to the crash:

| A save lasts, s | It costs, s | Saves | They take | The worst crash |
|---|---|---|---|---|
| 1 | 0.1 | 6 | 0.1% | 15% |
| 4 | 1 | 7 | 1.2% | 14% |
| 10 | 2 | 9 | 3.0% | 14% |
| 20 | 2 | 12 | 4.0% | 22% |
| 20 | 5 | 5 | 4.2% | 23% |
| 20 | 10 | 2 | 3.3% | 46% |
| 50 | 12 | 2 | 4.0% | 47% |

Until one has been measured, the cost is taken as a quarter of the duration. A half was tried first, as the safer guess. It made the first gap too long, and the crash 19% where 15% could be had.
A low guess is harmless, since the allowance counts what was really spent.

By itself, on three one-core imitation machines at 512²×128, the rule took the saves from four to two and the bytes sent from 8.5 to 7.3 GB. The machine was too busy to compare seconds.
On the slab, four saves of the state and one of the last iteration become one, which is about 23 s by count.
The price is that a crash can repeat half of a short job: 37 and 43 of 80 iterations in two trials.

## The price was too high

Version 0.5.0 had promised that a crash repeats about two fifths at most, and the rule had weakened that. The bound is back, whatever saves cost, and between machines the bearable loss is 30 s in place of 90.
By the same simulation, with a set-up of 16 iterations' time:

| Job, s | A save lasts, s | It costs, s | Saves | They take | A crash repeats at most | The rule for one machine |
|---|---|---|---|---|---|---|
| 600 | 10 | 2 | 11 | 3.7% | 10% | The same |
| 600 | 20 | 10 | 3 | 5.0% | 30% | 2 saves, 42% |
| 240 | 17 | 4 | 2 | 3.3% | 34% | The same |
| 115 | 12 | 3 | 2 | 5.2% | 37% | 1 save, 48% |
| 14 | 2 | 0.3 | 3 | 6.3% | 36% | 1 save, 50% |

So a job whose saves cost over two iterations each may now spend more than 5% on them. The third row is the slab's. With its restart, a crash costs it 43% at the worst moment, so 25% holds only for one within about 35 s of a save's start.

## A save too many

On 16 machines the slab saved its state at iterations 15, 29, 43 and 53, which cost 28 of its 223 s. The rule took the job's length to be 80 iterations at the present pace.
Hits had nearly halved that pace, so the job seemed to last 125 s, and two fifths of that called for the last save. The rule now counts the time that has really passed.

In the simulation, with a pace that falls by 45% half way, that spares one save and 3% of the time. The worst crash repeats the same seconds, which are 42% of the shorter job in place of 41%.

## The two aims, measured

| Job | Seconds | A save costs, s | Of the job | Saves take | The worst crash, by count |
|---|---|---|---|---|---|
| 512²×128 with 1,100 iterations, on three imitation machines of one Zen 5 core | 343 | 0.5 | 0.15% | 1.2%, for eight | 15%: a gap of 43 s, a save of 1.4 and a restart of 6 |
| The slab with 80 iterations, on 16 machines with tunnelled links | 293 | About 5 | 1.7% | 7%, for four | 43% |

Each is one run. The first's cost is what the 22 iterations around each save took beyond their neighbours, and single saves gave -0.5 to 1.4 s.
So both aims are met where a save costs under 0.75% of the job, and missed where it costs more, as [the product above](#what-can-be-had) says they must be.
The slab's is mostly [its links' 7 core-seconds a GB](what-a-save-costs.md). No job of 80 iterations and ten minutes was run for this; a save grows with an iteration, so its share would be the slab's.

## The last iteration

| Option | An undisturbed slab | A crash in a long write |
|---|---|---|
| Save it beside the writing, as before | 10 s | Repeats no iteration |
| Never save it | 0 | Repeats the last gap, and a write over a slow link can last longer than the solve |
| Stage it from a timer, during the writing | 0 | No iteration, but the misfit and the sinks could never use the state's memory |
| **Stage it at once, and send it if the writing has taken four saves' time** | The copy in memory: 0.15 s, by count | No iteration, from then on |

It is also sent as soon as a node drains, the job parks or is told to stop, or naming the volume fails. It also goes before a crash would repeat two fifths. Nothing that was confirmed rests on it: until its commit nobody is told of it and the save before it stays, a job parks only after that commit, and a warm start without a save waits for one. A job without the memory for a snapshot stages it on its disk, as 0.5.0 did.

## After a failure

A model's stress test lost two nodes 13 s apart, and went back to iteration 26 both times. An epoch that follows a failure now makes one early save, at Young's gap for a failure a minute: √(120 c) seconds.
The later ones are spaced from there, so it partly replaces one of them.

## What fewer saves broke

Spares offer themselves when they come and after each save, and the leader forgot an offer that didn't pay at that moment. With saves so rare, a node that had rebooted stayed out, which a fault test showed. An offer now stands while its nodes are up.

## Reading less

Each of 64 machines read 18 GB in a job with three saves and one change of team. By count, 4.8 GB was the check of all copies after that change, and as much each scrub, of which the first came 5 s after the first save.
A planned change has just written or verified every pack, so its check is gone. The first scrub now pauses as if one had just ended.
