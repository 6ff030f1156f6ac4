---
summary: High jobs suspend others at a save, small ones run as guests, and a long queue costs the registry next to nothing
status: stands
release: 0.6.0
---
# Priorities, guests and a long queue

[The queue](admitting-jobs.md) knew only arrival. In a stress test by an independent model, a preview of 1.6 s waited 79 to 94 s behind seven jobs.
With 40 waiting commands, `jobs list` took 12.6 s and etcd had 1,151 calls a second in place of 112: every command advanced the queue twice a second, and each pass read every job's record.

Only the chosen options were built, so the others have reasons and no figures.

## Suspending

The queue marks the ticket. The job's leader sees the mark, and ends its epoch at a save, as it does for a [drain](../failures/nodes-that-come-and-go.md).
Whichever worker would then propose the next team frees the room instead. So a suspension needs no new vote and no new state of the election, a save that fails only delays it, and a crash in the middle completes it.

| Option | Why not |
|---|---|
| The order that stops a private cluster | Commands overwrite the orders, and that stop goes ahead even if its save fails |
| Pausing the workers | They keep their memory, which is what the high job lacks |
| Letting a job finish its set-up and save that | It can take minutes. A job that has not iterated stops at once, and its set-up is the price |

The job's next team must not take this for a failure, since 25 of those without a new save stop a job. The queue therefore raises the epoch to an empty team with a planned recovery.

## Ageing

| What counts as age | Fault |
|---|---|
| The time since submission | Behind an overnight batch every job would be high, and a preview would wait for them all |
| How often a job was passed | A few previews of seconds would make a long job untouchable |
| The time for which more urgent jobs ran, for the first job of each level, unless its equals still hold room | Chosen |

Running pays that age off. At first it did so in the set-up too, which a suspension throws away, so a short preview every half minute would have starved a large job for good.
Such time now counts as waiting, and a job that has risen to the top finishes its set-up.

## Small jobs in idle room

Slurm's backfill needs run times, which nobody gives us, and a guess that was too short would delay the head. So a guest is simply stopped, in the same swap that starts the head.
Waiting for its save would cost the head 12 to 24 s on a large team. It loses at most work that it would not have done otherwise.
Sharing cores would also delay the jobs that the head waits for, so a guest's workers run at niceness 19 against 10.

Only root may lower a niceness, so at first a guest that was raised to high stayed at 19. Its epoch now runs in a thread of its own, whose niceness the pools inherit, and it ends that epoch at a save once it has passed all that wait.
Replacing its workers would have counted as a loss of every node, and the kernel lets no ordinary user leave `SCHED_IDLE` either. The mesh's own threads stay at 10.

A ticket holds the job's memory as a hint. A pass skips any job that needs at least as much as one that it has turned away, so it reads a few jobs however many wait.

## A long queue

- A pass reads the records of running jobs and of those about to start. A job that ends as it waits is named by whoever ends it.
- A command with k jobs ahead rests for 1 + k²/4 s, and at most 300. Whoever gives its job room, or cancels it, calls it.
- All jobs' records come in one request. A submission reads no job whose ticket names other outputs, and `jobs list` takes a waiting job's length and outputs from its ticket.

[The figures](../../../docs/performance/cluster.md) are with the other ones of clusters.
