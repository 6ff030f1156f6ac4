---
summary: Save so that a crash costs a bounded share of the job
status: stands
release: 0.2.0
replaced: When to save, by [saves-by-their-cost](saves-by-their-cost.md)
---

# Less to redo after a crash

## The problem

A default job saved after iterations 0 and 32. A kill near iteration 64 cost 86 s of a 159 s job on 64
machines: 32 iterations again, a load that began twice, and a slow first iteration. The aim was 0.3 of the job's
time at worst, with saves that cost the undisturbed job almost nothing. **Both can't be had on our machines.**

## When to save

A crash costs most just before a commit: the gap since the save before, the time of this one, and the restart.
So the schedule bounds gap plus save by a share of the job's expected time, and spaces the saves evenly up to
the last iteration.

`python -m experiments.cluster.save_schedules` models a job of 15 s of set-up, 45 s of iterations and 15 s of writing,
with a restart of 6 s. The job's time with one crash, over its time without:

| Schedule | Saves of 5 s | Mean | Worst | Saves of 8 s | Mean | Worst |
|---|---|---|---|---|---|---|
| Half way | 1 | 1.29 | 1.64 | 1 | 1.30 | 1.64 |
| **A share of 0.4** | 2 | 1.24 | 1.48 | 2 | 1.26 | 1.48 |
| 0.4, and one beside the writing | 3 | 1.21 | 1.35 | 3 | 1.24 | 1.39 |
| 0.25, and one beside the writing | 5 | 1.19 | 1.28 | 4 | 1.22 | 1.34 |
| Back to back | 8 | 1.18 | 1.33 | 5 | 1.21 | 1.31 |

We built 0.25 first. At 768²×192 on 8 imitation machines at 1 Gbit/s, an 18 s job, three runs:

| | With a share of 0.25 |
|---|---|
| Three saves of the state and one of the data term | 0.97, 1.03 and 1.04 times the time with none |
| Killed at 25% | 1.23 to 1.24 |
| Killed at 50% | 1.37 to 1.41 |
| Killed at 80% | 1.29 to 1.34 |
| Silent at 50% | 1.49 to 1.65, which is 4.5 s more |

The kills at 50 and 80% came just before a commit, and 7 machines then did the work of 8. At 97% the job had
ended. Every loss took one recovery, which named the right machine.

On 16 real machines with 0.92 GB each, a save cost the solve 3.4 s however it was sent, since their tunnelled
network takes 11 ns of a core for each byte. Five saves made the iterations 106 s, against 85 s with one. Most jobs
never crash, so the share is 0.4, and only a write that is longer than that has a save beside it. Where network
cards do that work, 0.25 would be the better choice. A schedule that measures what its saves cost was not built.

## How a save travels

`python -m experiments.cluster.save_pacing.run`: the seconds that the iterations beside a save lose, and in brackets the
save's own.

| | 8 imitation machines, 640²×160, 0.8 Gbit/s, nine saves each | 16 real machines, round trips of 3 ms, two or three each |
|---|---|---|
| As fast as TCP goes | 0.41 to 1.04, median 0.54 (1.8) | 2.7 to 3.7 (7.6 to 8.0) |
| Paced to half of the link | 0.63 to 0.94 (3.3) | 2.9 to 4.0 (8.1 to 8.6) |
| **A small window** | −0.02 to 0.19, median 0.12 (1.9) | 3.3 to 4.1 (11.9 to 12.9) |

We had expected pacing to win. But where the link is the limit, what hurts is the queue in front of it, and a
window of 128 KB keeps that short while it still takes all that the solver leaves. Where the cores are the limit
nothing helps, and the window, which was 240 KB there, only made the save slower. It now applies only to round
trips under 1.3 ms. Restoring a lost copy travels in the same way.

Giving way, where each block waited while the solver used the link, never showed a gain and is gone.

## The restart

From a kill, the next epoch runs after 0.1 to 0.2 s, and its first iteration has ended after 2.2 to 2.5 s, of which
loading takes 0.4 to 0.6 s. These were built, and not timed one by one:

- A holder that was slow to accept ended the epoch. A reader now takes the other copy, and if none answers it waits
  up to 60 s for holders that are still up.
- Readers took the two holders in turn, so a slow pair of machines carried half. Each task now asks the least busy.
- A spare takes the lost rank, so the others find their rows on their own disks.
- The leader reads the manifest once and passes it down the tree. Loading runs beside the making of the kernels.
- Disks verify their own packs after a recovery, and only once the missing copies are back.

| Not built | Why |
|---|---|
| Second copies on the neighbours in rank, whose rows a survivor takes over | At most half of a node's rows would then cross a link. But one pair of real machines carries 40 to 215 MB/s, so two partners in place of four could double every save |
| Loading from the last snapshot in memory | While a save runs it holds the wrong iteration, and a load from the disks took only half a second |
| Keeping touched memory across epochs | Every array changes its size with the rows |

## Dropping a straggler

Iterating on during the save gains nothing, since the next epoch starts from the save, and it shares the slow link.
So the team stops. A running save is cancelled, and the slow node takes no second copies from then on.

But its own tiles must cross its link, and 0.9 GB at 25 MB/s take 36 s. `python -m experiments.cluster.dropping_a_straggler.run
--size 640 --gbit 0.5`, where one link of eight falls to a tenth half way, one run each on a busy machine:

| | Times the undisturbed 15.7 s |
|---|---|
| Bearing it | 2.86 |
| Stopping at a save, with no rollback | 2.01 |
| Going back to the last save, which was of iteration 0 | 1.63 |

So the leader goes back if it knows the link's rate and that is cheaper, and otherwise stops at a save.

## On real machines

The slab on 16 machines, one run each, with the command's start left out. The aim was 1.3.

| Killed at | 25% | 50% | 80% | 97% | Silent at 50% |
|---|---|---|---|---|---|
| Time over 117 s undisturbed | 1.25 | 1.37 | 1.38 | 1.27 | 1.35 |
| Went back to iteration | 0, and read the scan again | 0 | 36 | 63 | 0 |

A restart costs about 20 s before any work is redone: loading, the iterations in which everything misses, and a machine fewer. That leaves 15 s for
redoing, and a save itself takes 10. Saves so close together would cost every job a fifth.

A power cut of all 16 during a save found a fault. The unfinished save stayed on the disks until the next commit, which on
disks of 8 GiB never came, and the job then had no room for its volume. A recovery now deletes it, and the repeated cut passed.
