---
summary: A node is left out after its second loss, for longer each time, and saves follow the observed rate of failures
status: stands
release: 0.4.0
---
# Failures that repeat

## One node fails again and again

One worker of six died 11 s after each start. Every election took it back, and the 25th stopped the job, with five healthy nodes.

| Option | Why not, or why |
|---|---|
| A longer back-off in the agent | It resets after 10 s of life, less than a large job's loading. It knows nothing after a reboot, nor of pauses and cut links |
| `left_out`, as for slow nodes | That goes by a node's life, so a reboot clears it, and it never ends for a node that doesn't reboot |
| Leaving it out for a number of saves | Saves are a second or ten minutes apart |
| **Losses by name in the team's record, and a ban by the wall clock** | 2 minutes after the second loss, and four times as long after each further one |

A node that always fails thus costs a day's job seven epochs. A first loss is free, because the node that returns still holds its saves, and most losses don't repeat.

A loss is a worker that is new, missing or cut off. Where there is none, it counts against a node that most of the surest reports name, so a node that
keeps pausing or meeting damage is left out too. What takes more than half of a team counts against nobody: that is a restart of the cluster.

## Losses come faster than saves

A job of 80 iterations saves its state near each third. With a node lost every 20, 10 and 4 iterations it took 1.9 and 3.1 times as long, and then never saved at all.

The record keeps the dates of the last five recoveries. The mean interval M runs from the first of them to now, so it grows while nothing fails, and
the extra saves fade out with no timer. With saves of C seconds, the gap is at most:

- Young's √(2CM), which balances saves against repeats;
- M/4 − C, since recoveries then take much of M. It was M/2 − C at first: with one of 16 workers killed every 10 iterations, 80 iterations took 33 losses and
  282 repeats. With M/4 they took 17 and 97. Those are single runs, under different loads;
- nothing at all after an epoch that committed no save. Neither formula knows how long a failure takes to notice, and C is a guess until a save has been timed.

One failure gives no rate, and brings only [one early save](../saving/saves-by-their-cost.md#after-a-failure). Counting the job's start as a date would have given one, but then the commonest case, a single loss, pays for saves that it doesn't need.
The rule also adds to `--save-every`, but only after an epoch that didn't reach its next multiple. At first it always did, which made saves
unpredictable for users whose own schedule was working.
