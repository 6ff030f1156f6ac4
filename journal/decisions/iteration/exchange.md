---
summary: How planes move in shared memory and over sockets
status: stands
release: 0.1.0
replaced: Its halos, by [halos](halos.md); its routes, by [one-path](one-path.md)
---

# Moving planes and halos between nodes

## The problem

At the [baseline](../solver/baseline.md) the plane stage took 25 s of a 33 s job (512²×128, 8 nodes, one
machine), though its convolutions needed a small part of that. We knew from the phase times in
`RUN.json`: on one node, where nothing moves, the stage was three times faster than on two nodes with
the same cores (2.0 against 5.9 s at 256²×64).

## Planes

The first exchange pulled one piece at a time: a request, the piece and the result, for each plane and
peer. That was about 400 messages a node and iteration, each of which wakes a thread that needs the
interpreter's lock. In a virtual machine, handing an empty task to a thread cost 25 to 90 µs, a round
trip of 8 bytes 0.14 ms, and one of 256 KB each way 0.56 ms. We had expected bytes to be the cost, from
a prototype's 1.36 GB/s. It was as much the messages.

Seconds in the plane stage of 80 exact iterations at 256²×64, on 2 nodes and 8 cores of a shared
machine, single runs:

| Exchange | Seconds |
|---|---|
| Sockets, a message for each plane and peer | 5.9 |
| Sockets, a message for each group of planes and peer | 2.9 |
| Shared memory | 1.0 |

Both of the last two stayed, since each is the best where it can be used. With shared memory there is
one array for the whole team, the z transform writes into it and the convolution runs in place. The
small sums of an iteration go through it too, at a futex barrier.

Pulling stayed. With pushing, a node could be sent more than it has room for; and a reader that waits
for room would block the results behind it on the same connection.

## Between real machines

Separate 4-core virtual machines had round trips of 1.5 to 2.8 ms. One connection carried 60 to
215 MB/s, depending on the pair, and a node about 260 MB/s in all.

- We suspected BBR's pacing. CUBIC gave the same figures on three pairs (62, 204 and 66 MB/s against
  60, 215 and 65).
- A node sent results to one peer after another, so its slowest link set the pace. It now has an outbox
  thread for each peer.

**The halos were the surprise.** TV needs a few boundary rows of each neighbour. On one machine that is
nothing, but a row of 2048³ is 17 MB, it goes over one link, and everyone waits for the slowest link.
Seconds of cached jobs; "waiting" is the halo phase plus the sum that ends an iteration:

| Halos | 1024³ on 8: job, waiting | 2048³ on 64: job, waiting |
|---|---|---|
| Two whole rows each way, after the descent | 261, 86 | |
| Only the rows that are read, most during the descent | | 469, 236 |
| The same, trickled in 2 MB parts during the whole plane stage | 205, 4 | 424, 144 |

Each is one run, and the two on 8 were on different machines. Trickling in parts matters because
planes share those connections: one 50 MB frame would hold up a whole group.

That still left a third of the job on 64 machines waiting. [One trial row each way](halos.md) replaced it.

## What is left

Sending each plane's change since the last time, in 16 bits, should halve the exchange at an error near
rounding. It needs a second copy of the planes. It has not been built.

## Waves, and packing on every core

A streamed iteration sent each owner one message with its rows of all that owner's planes. So no plane could begin until the last node's last byte had come, while every core idled.
One thread packed all of a node's messages, and the link's thread unpacked them and then copied them into place.

Now the planes go in up to five trips, of at least 1 MiB for each peer. The solver's threads pack and unpack, and an answer is unpacked straight into its place.
A node posts every wave before it takes in its own rows, or its own planes would take the cores that the others are waiting for.
For the same reason it unpacks nobody's rows until then. Otherwise the last node does that for all the others in the middle of its step. That gain was not measured.

Two imitation machines of two cores at 1.5 Gbit/s solved 512²×128, changing between the two ways every four iterations. Three traced iterations of each:

| | One trip | Waves |
|---|---|---|
| From the end of the later step to the first plane of the other node, s | 0.12 to 0.16 | 0.00 to 0.03 |
| The link's thread in unpacking and copying, s | 0.03 to 0.06 | 0.00 to 0.02 |

An iteration took 0.5 to 1 s, on cores that other work disturbed by more than that gain, so whole times show nothing. At 0.5 Gbit/s the link is never idle after a step, and both ways took 42.2 s.
An offloaded solve keeps one trip and the link's thread, since its kernels come from the disk in order.
