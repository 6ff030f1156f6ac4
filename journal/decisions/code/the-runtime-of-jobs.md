---
summary: The queue, election, epochs and saves are a package that knows a job only through one class; a reconstruction is its first kind
status: stands
release: 0.6.0
---
# The runtime of jobs

## The problem

Epochs and saves could be had only through `recon`, so a user's own solver could not save or recover. A model's review found that `state` knew no laminography,
but that only `recon/worker` could give it the team and the epoch that it needs.

Listing each module's imports showed how little was truly tied. Of the 35 modules that moved, most needed only new paths. The ties were of four kinds:

| Tie | Where | What replaced it |
|---|---|---|
| Memory and disk, from the specification | The queue, the choice of a team, the election | `Sizing`: four figures of memory and one of disk |
| Volumes, which show that a lost registry's job had finished, or must be deleted | The election, cancelling | Methods of `Job` that do nothing by default |
| One class for the loop, the votes, the beat and the reconstruction's set-up | The epoch | `BaseEpoch`, and a `Solver` of three members that the engine already had |
| One class for orders and for files | The worker's link to its command, and the command's answers | A base class at each end |

## Options

| Question | Chosen | Not chosen |
|---|---|---|
| How a worker finds a job's code | The stored job names a class, which must be a subclass of `Job` | A program for each cluster would keep two kinds from sharing a queue. Entry points need an installed package, which a user's script is not |
| How a kind joins the loop | It subclasses `BaseEpoch` | A solver object that the runtime builds would be a smaller interface. But a reconstruction's set-up is collective and must be cancelled by the same failures, so it would have needed most of the epoch as arguments |
| Jobs stored without a kind | They are reconstructions, so nothing stored has changed | Raising the format again |

A machine that lacks a kind's code can list and cancel such a job, and leaves its admission to one that has it.

Code had compared `Progress.notice` with its own sentences to learn what a job waits for. `awaits_command` and `out_of_reach` now say so.

## The proof

`tests/jobs/mixing.py` stirs rows of integers, so a lost or repeated iteration changes its result. It resumes from its save when its leader's node is killed, waits for another job's memory,
and runs beside a reconstruction, in a process that imports none of the solver. `lint-imports` forbids the runtime any import of the laminography, also an indirect one.

## What is still to do

- `BaseEpoch` is no public API: a kind still makes its own pager, and names its arrays for each save. Declared arrays would end that.
- The watch for slow nodes reads the backend's exchange, so only reconstructions have it.
- Every worker imports the solver while it stands by, whatever job it then gets.
