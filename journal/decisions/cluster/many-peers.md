---
summary: Workers talk over our own mesh, on epoll
status: stands
release: 0.2.0
replaced: Its reading of the roster, by [a-registry-for-a-thousand](a-registry-for-a-thousand.md); its exchange on large teams, by [two-level-exchange](two-level-exchange.md)
---

# A worker with 255 peers

## The problem

A worker had a reader and a writer thread for each peer, 165 threads at 64 nodes, and pulsed every peer.
The leader took a message from every node for each gather, and called a disk for every pack that it
verified. In an election every worker read the whole team from the registry up to 200 times a second, and
the proposer made a registry call and a probe for every node.

The solver sends each peer 4 to 16 messages an iteration while its own threads fill the cores. So what
counts is processor time for each message, and how long a sum takes meanwhile.

## Which transport

`python -m experiments.cluster.transports`, on loopback with 32 quiet cores, three runs. A node's milliseconds of
processor time for an iteration, and in brackets a small message's round trip meanwhile, as the median and
the 95th percentile in milliseconds.

| Nodes, messages to each, size | 16, 4, 800 KB | 32, 16, 80 KB | 256, 4, 32 KB |
|---|---|---|---|
| Two threads for each peer | 87–94 (4.9, 12) | 386–392 (26, 86) | not run: 130,000 threads |
| ZeroMQ | 94–96 (3.5, 19) | 224–230 (30, 156) | not run |
| uvloop | 33–37 (0.7, 6) | 68–73 (2.7, 14) | 140–142 (35, 282) |
| **Our own, on epoll** | 43–47 (1.0, 5) | 86 (0.8, 6) | 150–153 (3.4, 50) |

- **ZeroMQ** makes a frame and a Python object of every view, and can't receive into a given array. It also
  reconnects by itself, where a lost connection must end the epoch.
- **uvloop** is the cheapest, by 10 to 18 ms of the 1,200 or more that four cores have in an iteration. But
  it doesn't say when one message's buffers are free, which the solver needs in order to reuse them, and it
  reads into one buffer at a time. Its round trips are long because it had one connection for each peer; a
  second loop would cure that. With those added it would be our code on top of its own.
- **UCX** was not run. The Python bindings that we found are built for CUDA, and our machines have only TCP.

So the data goes through about 250 lines of our own. Calls and handshakes, where speed doesn't matter, use
asyncio. Whole jobs gained too: an exact 640²×160 iteration over loopback went from 0.26–0.30 s to 0.20–0.22 s
on 8 nodes, and from 0.32–0.35 s to 0.31 s on 2 nodes of 16 cores. We had feared that one receiving thread
would be too few there.

The steps, at 64 nodes with 8 messages of 80 KB, on a busy machine, one run each:

| Version | ms |
|---|---|
| Every message gets views and a future, and the poster sends it | 141 |
| The same, but the lane's thread sends everything | 154, and round trips 2.5 times as long |
| **A message that goes at once gets neither** | 101 |
| The first, with an allocator that keeps freed arrays | 119 |

## Two lanes, made on demand

Sums and pulses have their own connections and thread, along a tree of eight branches. Connections are one-way
and made by the first message, so workers that share memory make only the tree's.

Pulses go to the tree's neighbours and to the next rank each way: eleven at most, and at least two, so that a
silence has a witness. That finds lost nodes, but not a cut link between two other ranks. Every wait has a sender,
though, so the sender asks its kernel whether what it sent is being acknowledged. `TCP_USER_TIMEOUT` was not
used: it also fires when a paused peer's window stays shut.

**A wrong guess:** that a call which takes 15 s means a cut link. With 255 nodes on 6 cores, handshakes took
that long, the time limit began them again, and twelve epochs in a row blamed healthy links. Only the peer's
kernel is now timed.

## Elections

- Probes go down a tree of 16 branches, and so does the news of the new team. A silent branch is split up.
- A team of more than 16 is stored apart from the job's record, and read only by a worker that missed the news.
- A worker gets the roster from its agent, and then reads only changes.
- Turns were 0.8 √place seconds apart, so all 255 came within 13 s, and every spare probed the whole team while
  the leader was silent. On starved nodes the probes then kept each other going: no epoch began for 120 s.
  Turns are now evenly spaced, for spares too. Nodes that are marked down have no turn, which also spares the
  loss of a leader 0.8 s.

Probes a second at the busiest worker, in a simulated election that lasts 40 s:

| Nodes | 16 | 64 | 256 |
|---|---|---|---|
| Turns by the root | 5.9 | 21 | 127 |
| **Even turns** | 5.1 | 8.1 | 9.1 |

## What still grows with N

- Each agent and cache process reads the whole roster once, 290 bytes a member. Fetching it from a peer was
  not built: every node would still hold it, it adds a way for membership to fail, and 255 nodes join in 5 s on 16 cores.
- Every worker gets the whole team and the whole manifest from its parent. The leader holds what it gathers.
- The leader takes a message from each node for the examination's small copy.
