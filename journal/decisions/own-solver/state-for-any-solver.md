---
summary: A user's ranks form a mesh of their own and run the jobs' saves, as a job that is never queued
status: stands
release: 0.6.0
---

# State for any solver

## The problem

Only a reconstruction could offload or save. [A new kind of job](../../../docs/architecture.md#the-runtime) gets both, but must be importable on every node and give up its own launcher.

## The choices

| Question | Chosen | Not chosen |
|---|---|---|
| How tiles' lists reach the leader in the background | The ranks open the workers' mesh, so `Saving` serves as it is, with its guard, notices and carried tiles | MPI from a second thread spins on a core, and needs a thread level that users may lack. Committing at the next `save` leaves each save a whole interval late |
| Noticing a silent rank | Not at all: that is the launcher's business | A user's function may hold the interpreter's lock for minutes, and would pass for lost after 5 s |
| Who guards the copies | The job is never active, so the agents do, as for any stopped job. Drains and cancels needed no new code | A place in the queue, which would have to be told the user's memory |
| When saves are deleted | At `finish()` | At the block's end: a `break` before a time limit would delete the only save |
| Tiles | Up to 16 MiB, cut for the present team. A save records its cuts, so another team loads parts of them | One for each row: a vector of 10⁸ numbers would take a page for each |
| The geometry | A SHA-256 of sorted MessagePack in each manifest, checked before the epoch is raised, so a mistaken launch doesn't fence the running one | The cache's digest, which may change between releases |
| Small values | Python's own types only | A NumPy float32 would come back as a float, and change the resumed solve's bits |
| The name | `open_state` | `nearhit.state` is the package, and would have to be a callable module |

## What failed

The first refusal hung. The mesh connects on first use, so a leader that failed before its first message closed nothing, and the others waited for it. The ranks now meet in a barrier first.

## Rates

The aim was 70% of the disk's rate. With both copies on one disk, twelve saves of 768 MiB from memory reached 47 to 81%, with a median of 62%. That includes the parity, the commit and deleting the save before.
Two packs side by side in place of one gave 57 to 80%, so that was left. An offloaded state reached 34 to 45%, counting only the two copies: it is also read twice.
No link was measured.

A test on etcd gives each node a machine identity and a folder of its own. A save outlived draining both of its holders and killing one of the next two, and `jobs list` and `jobs cancel` knew the job. That needed no change.

## Left open

An offloaded array that is changed outside `bands` is right as long as the kernel keeps those pages. If it reclaims them, the next reading finds another checksum and raises. That costs a relaunch, never a wrong answer.
