---
summary: Any thread's error, or a standstill, ends the epoch
status: stands
release: 0.2.0
---

# Failures that end no process, and naming the node

## An error that nothing reads

A failed `post`, a judge of silence or the leader's beat could die while pulses went on, and peers then waited
for an hour.

| Option | Verdict |
|---|---|
| Guard each thread and future where it is made | Not built. There were some 25 places, and the next one would be forgotten |
| Report a failed future when it is collected, as asyncio does | Not built. A future that is kept is never reported, and the collector may run under any lock |
| **Hooks for the whole process** | Kept: `threading.excepthook`, the logger that futures give their callbacks' errors to, and a note of each failed future that is dropped when its outcome is read. After 5 s unread, it ends the epoch |

The last wraps three methods of `Future`, which is ugly, but Python has no hook there. Threads that an ended epoch
has left behind may fail without ending the next.

## A solver that stands still

| Option | Verdict |
|---|---|
| A time limit for an iteration | Only as a last resort, for threads that spin: 10 minutes, or 50 times the slowest so far. A first iteration has no measure |
| Each worker judges itself | Not built. It can't tell waiting for a slow peer from waiting for a stuck one |
| **No worker at all has worked for 60 s** | Kept. Each pulse carries the time since any worker last did |

Work is processor time, a wait for a core or for the node's disk, bytes sent, or a wait that has its own limit. The
stuck worker then can't leave its epoch and is replaced, which is how it gets named.

Two things went wrong first. The watch saw its own stack, and took that for a wait with a limit. And a threshold of
half a percent of a core let a loop of 10 ms naps pass for work. It is now 3%, and a starved thread counts by being
runnable five times running.

## A full disk

An offloaded node staged its tiles only on its own disk, so one full disk stopped every save. Such a node now sends
them from the solver's arrays to two other disks while the solver waits. A disk that can't take the offloaded state
itself used to fail the job, often just after another node's crash had made every share larger. That node is now left
out, and the job fails only if it has to be taken back.

## Naming the node

Most workers learn of a failure when a healthy peer closes its connection, and the proposer reported what it had
seen itself: a healthy node in 32 of 58 recoveries.

Passing the first reason on before closing races with the closing, and a dead node says nothing. Instead each
worker keeps what it saw and how it knows, and gives that to the election's probe. The proposer also sees who is
missing and whose worker is new. A worker's own error counts only if nobody is lost, since a timeout is often
the result of a loss. The campaign now checks the name after every kill, pause and partition of its own.

## A survivor that grew

Over 23 recoveries a worker went from 156 to 278 MiB. We looked for threads and cycles, and found none: the objects
were the same in every epoch, and the C library had 11 MiB in use throughout. Each epoch's threads took new heaps, of
which it allows eight for each core of the machine, and each kept its last 6 MiB. `malloc_trim` doesn't free those.
With one heap more than the node has cores, the worker stays between 134 and 151 MiB.
