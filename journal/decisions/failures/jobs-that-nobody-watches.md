---
summary: Agents look after jobs that have no worker or command
status: stands
release: 0.1.0
---

# Jobs that nobody watches

Three faults had one cause: the work was done by a process that need not exist. A leader restored
second copies, a waiting command moved stuck jobs aside, and a stalled worker's own pulses vouched for
it. All three were known from reading the code. The options were compared by reasoning, not measured.

## Second copies of a job without workers

| Option | Cost when a node is lost |
|---|---|
| Keep a worker for each stopped job | A process on each node for each such job, outside the queue's budget |
| Every holder checks its own packs | Each holder lists every disk, so each node answers all the others |
| One node guards all jobs | Its work grows with the cluster's jobs |
| **The first disk that holds the manifest guards that save** | Each node reads the records of its own runs. The manifest's holders list the disks, down the tree |

The last needs no election: if no holder of the manifest is left, there is no save to guard. It writes
in the job's last epoch, so a resumed job fences it. In the first draft a node that had copied the
manifest and failed on another pack could stop being first, and leave the rest for five minutes. It
now keeps the save until it has finished.

## The queue

The agent of the first node with a disk does what a waiting command did. Admission imports the solver,
so that agent only reads the queue until some job waits.

## A stalled disk under the solver

A deadline on iterations would have to guess how slow a disk may be. `/proc` needs no guess: a thread
that is in disk wait, and whose count of context switches stands still, has had no answer at all.

- The agent can see that too, but can't tell a save's thread, whose stall the solve outlives, from the
  solver's. So the worker watches itself.
- Ending the worker at once would have its agent start another, which would join and stall again. So it
  tells its peers why, closes its port, and ends when the disk answers.
- Waits for the scan, the volume and the registry are left alone. Another node would wait as long.

One check on a real file system, at `612e2f0`: three nodes with `--memory 330M` solved 384×384×192, and
`fsfreeze` stopped one node's data folder after the first save. The epoch ended 62 s later, the next
began 2 s after that, and the job finished on two nodes with the disk still frozen.
