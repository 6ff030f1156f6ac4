---
summary: Equal quotas, from a referee that may die
status: stands
release: 0.1.0
---

# Sharing a node among jobs, and surviving its cache process

## Memory

Each client has its own arena, so a limit for the node needs a referee, and the referee must not be
needed. Clients report to their node's cache process four times a second and get back a quota: equal
shares for jobs, then for a job's clients, with what one doesn't want going to the rest. A client
that hears nothing keeps its last quota. One that is told to shrink evicts and returns the pages.

Shares by demand would use memory better when a job is idle, but two clients that both grow between
reports would overshoot the limit. Equal shares overshoot only while a new client's arrival is being
passed on. The arena of a client that has left is served for ten minutes, but only while the live
clients could double without needing its memory.

The shard takes at most half of the node's cache memory. When it is full, the job that holds most
loses its oldest keys.

## Time

Requests are queued by job, and the job that has had least time goes next. Long requests are cut
into steps, and publishing has a queue of its own, so a job's puts don't delay its lookups.

## A cache process that stops

The usual breaker opens after some failures and then lets a probe through, which costs a lookup its
5 ms each time. Here a request that runs out of time stays outstanding on its link, and the peer gets
no other until that one is answered. So a paused process costs each client one deadline, however
long the pause, and its return is noticed by a non-blocking read. After a second of silence the client
takes the shard off its ring and publishes its keys to the heirs, without waiting for the cluster's
verdict. A peer that answers, but late three times running, is left alone for doubling periods.

Three things were wrong at first:

- Draining a late 50 MB payload a slice at a time kept the breaker open for seconds, and a 2560²
  plane never hit over a socket. A link with over 1 MB unread is now closed; its peer is plainly alive.
- Names were resolved in a thread started by the lookup. `Thread.start` waits for the new thread to
  run, and the fault tests saw first lookups of 50–78 ms on a busy machine.
- A client that had itself been descheduled blamed the peer. It now looks for the answer once more.
