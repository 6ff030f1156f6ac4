---
summary: Workers that stand by measure a large scan for the command's screening, or are sent its frames meanwhile, and the command waits for none of them
status: stands
release: 0.4.0
---

# Screening with idle nodes

## The problem

On 16 real machines, 6.3 s of the slab's job (2048²×512, a scan of 7.3 GB) passed before any node worked, and 4 to 5 of those were the
screening and the survey. Those nodes did not see the scan. The command's link then carried frames for 14 s at about 400 MB/s, having been idle until then.
With a shared file system the cost is another: one machine reads every pixel, and twice if an outage is suspected, as one was in a sound chip of 300 views.
Neither shrinks with more machines. [An earlier design](reading-the-scan-once.md) had stopped at this: before screening there is no job, and so no team, queue or recovery.

## Options

| Option | Why not, or why |
|---|---|
| Screen inside the first epoch | The survey, the grid and the check for room follow from the mends, and would all move. Every refusal would become a failed job |
| A job of its own for the screening | An election and a place in the queue, for a second's work |
| The agent measures | It has no NumPy, and must answer pings |
| **The worker that stands by helps, and nobody waits for it** | It has its imports done, and becomes the job's worker, so frames can stay in its memory |

Each pass over the pixels is a list of pieces, and an order from which another process can make the same pass. A node gets the pieces of the frames that
its likely rank will read. The command does the pieces that nobody was asked for, and then, from the end, any that are still unanswered. So a node that
is busy, slow, hung or dead needs no timeout and no recovery, and an unreadable frame gives the error that it always gave.

A node that doesn't see the scan is sent its frames instead, by half as many threads as screen. They are kept by their numbers in the file, since a
frame that is left out moves every share. A job with another scan or stamp drops them, as does the command's end.

## What we had wrong at first

- The earlier design sent the dark and the gain to each node. That is 20 MB each, and 1.3 GB through the very link that was to be spared. Nodes now read five flats and darks themselves.
- A frozen block shows as sums that are *equal* in neighbouring frames, and those may now come from two processors. The sums of rows depended on the width of the vectors.
  They are now added in doubles, and a node measures nothing unless its sums of a made-up frame have the command's bits.
- A worker that hangs in one user's scan may hold HDF5's lock when another user's job comes. It then starts afresh.

## Results

The verdicts are those of a9d1fed, to the last digit of the mends, in 246 of 246 scans: the 156 of `benchmarks.screening faults 12`, and 90 varied scans, 75 of them
with an outage. Every pass was made from its encoded order, as a node makes it.

With a command on 4 cores and seven nodes of 4 that see the scan, all on one quiet machine, screening 1.2 GB took 1.08, 1.10 and 1.17 s, against 0.62, 0.65 and 0.62 s
without their help. **So the help lost half a second.** The likely cause is that figures came packed: unpacking 342 pieces took 0.16 s of short calls on one core,
and on several the threads queue for the interpreter's lock. They now come as they are, which has not been timed. With a command on one core and three helpers,
the help gained 0.1 to 0.3 s of 1.9 even packed. No scan that is large or slow to read was timed.

In the one run on 64 machines, the command's host took 35 to 45% of its time away. Sixteen senders then starved the screening, which lasted 23 s and ended only
with the last frame, so that the examination was no longer hidden behind the link. The senders were cut to half of the screening's threads. That has not been timed.

## Not built

- Nodes under `--memory` keep no frames, so through the command they gain nothing.
- Nodes that see the scan don't keep what they measured. Their page cache does.
- At most 128 nodes are invited.
