---
summary: A job's length is a durable request that its leader votes in, and a cached solve that is cut short goes on for 12 iterations as a short solve
status: stands
release: 0.6.0
---
# Ending a job early, or letting it go on

Thirty to forty iterations often come close to eighty, yet a job could not be ended early, and asking for 100 after 80 began at zero.

## Where the length lives

| Option | Why not |
|---|---|
| In the specification | The same command would no longer know its job, and every command that joins stores the specification again |
| In the orders | Each command overwrites them, and they may be lost |
| A durable value of the run | Chosen. A later run of the same command has its own length again |

The leader adds the value to the iteration's sum, and every node calls `Engine.set_length`. The result is in the tally, and so in every save.
`finish` is no request of its own: it asks for the iterations that the job has made. "Stop now" would, after a crash, end at an older save than the user had seen.
The command waits for the team's answer and stores that, so that a crash leaves the end where it was announced. A draft is named for its length, or a later epoch could mix the rows of two.

At first the command gave up after 10 s without a beat, or as soon as the posted progress said that the job was in its set-up, and announced the length that it had asked for.
But while etcd is away a job goes on without posting, so an independent test, run by a model, was told too small a count. Now only the team's answer counts, or several new posts of a set-up.
After 60 s of silence the command fails, and says that the request is stored.
That fix first took a large team, whose record lists no members, for one that had drained, and so guessed again. Seed 492 of the fault campaign showed it.

## Closing the errors

A cached solve lets early errors be up to 15 times as large as its last, since they fade. These are the largest local changes, in millionths, against an exact solve of the same length:
the worst of three bead plates and a pocket, 128²×24, on the route between machines, planned for 80 iterations.

| Cut short after | At once | 3 exact iterations later | 8 | 12 | 20 |
|---|---|---|---|---|---|
| 5 | 11.4 | 5.6 | 2.9 | 2.4 | 2.9 |
| 15 | 16.9 | 11.3 | 5.7 | 4.6 | 6.2 |
| 30 | 14.9 | 10.8 | 8.3 | 7.7 | 5.4 |
| 45 | 6.8 | 5.1 | 5.2 | 4.5 | 3.6 |
| 60 | 5.5 | 4.3 | 4.3 | 7.5 | 6.5 |

So twelve iterations reach the level of a whole solve, about 5 to 8, and more gain little. We had expected that they must be exact, which between machines costs several times the bytes.
On eight other samples, cut short at five points:

| The twelve iterations | Worst local change |
|---|---|
| Exact | 8.0 |
| Under the limits of a solve that had the new length from the start, with new entries | 9.1. Chosen |
| With the old entries and detail, and only the schedule moved | 14.0 |
| For comparison, that length from the start | 4.9 |

With features of 300 millionths put at the worst spots, the worst changed by 3.5%, in 51 scans that ended after 20 to 72 iterations: `python -m benchmarks.reuse.worst_spots --route ended --iterations 35 --size 128 --slices 32`, and three bead plates.
At these sizes few planes hit, so this mostly tests rounding. The incremental route [needed closing too](../../bugs/reuse/a-short-incremental-solve-kept-its-errors.md).
