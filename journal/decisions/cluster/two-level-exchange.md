---
summary: A large team exchanges its planes through relays in about √N groups, and a save has a tile for each row
status: stands
release: 0.4.0
---

# A job on a thousand nodes

## The problem

- Every owner talked to every node. With 256 workers the busiest held 558 connections, and an answer had 2 KB.
- Nodes held whole tiles. That capped 1024²×256 at 128 workers and 2048²×512 at 512, and the fullest node of 2048³ had 4 rows on 1,000 nodes, as on 512.
- At 70% hits, only about 380 of 1,000 nodes have a plane to convolve.

## Two levels

A team forms about √N groups of neighbouring ranks. In each group, the node in an owner's own place relays for it. A relay joins its group's rows
into one message for each owner, and one answer of each of its owners into one message for each node of its group. Without that second joining,
there would be as many answers as before.

`python -m benchmarks.exchange_scale`: 380 misses of 2048² at 4 bits, with all workers on three busy cores, one run each.
A worker's mean for one iteration, and in brackets the largest. Connections include those for sums and pulses. The times are rough.

| Nodes | Route | Connections | Messages | MB | ms of CPU |
|---|---|---|---|---|---|
| 64 | **direct** | 134 (148) | 437 (441) | 55 | 177 |
| 64 | two levels | 22 (36) | 147 (147) | 98 | 222 |
| 256 | direct | 518 (532) | 634 (765) | 14 | 120 |
| 256 | two levels | 38 (52) | 126 (135) | 26 | 75 |
| 1,000 | **two levels** | 69 (84) | 95 (129) | 7.0 | 42 |

On 64 nodes relaying only costs. On 256 it saves 45 ms of CPU and adds 12 MB, which take 49 ms at 2 Gbit/s: so it breaks even at
pieces of about 18 KB. Teams of up to 64 therefore never relay, those up to 256 relay the trips whose pieces are under 16 KB, and larger ones relay all.
For those, an exact solve and the data term pay twice the bytes to keep the connections few.

**Connections go both ways** in a team with groups. One-way, 62 partners and the tree would make 146 connections, before any save.
**The examination's** small copy goes through the groups too, or eight nodes would each hear from hundreds.

**Lateness** is counted only on each way's first hop, by the relay, and weighted by the nodes that it waits for. On the second hop a slow node makes
its whole group look late.

## A tile for each row

Rows can now be split evenly among up to half as many nodes as the detector has columns: 2 or 3 rows each for 2048 on 1,000.
The rival, cutting tiles where nodes meet, was not built: a save's layout would depend on its team, and so would the tests' check that every tile returns bit for bit.

Small teams pay for more tiles. A 512²×128 job on 32 quiet cores, with and without all of these changes in turn; the median of three, and the range:

| Team | Before | After |
|---|---|---|
| 8, shared memory | 8.4 s (8.3–10.0) | 8.4 s (8.3–9.2) |
| 8, sockets | 10.4 s (9.9–10.5) | 10.3 s (9.9–11.0) |
| 64, sockets, 30 iterations | 11.4 s (11.3–12.9) | 11.6 s (11.3–11.9) |

Staging takes 3 to 10 ms more in all. An iteration on 64 took 0.162 s against 0.158 s; parsing messages and waking the solver were then made cheaper, but not timed again.

## Splitting a plane: tried, not shipped

`python -m experiments.iteration.split_planes` runs two designs in SciPy and checks their results. The times are reckoned, not measured: from 85 ms for the native
convolution of a 2048² plane, divided perfectly, and from an owner's bytes.

| Design | Owners | MB a plane | ms at 2 Gbit/s | at 10 | at 25 |
|---|---|---|---|---|---|
| **One owner** | 1 | 9 | 119 | 92 | 88 |
| Rows, then columns, transposed between owners | 2 | 42 | 127 | 59 | 49 |
| | 4 | 59 | 80 | 33 | 26 |
| Each takes the whole plane, and every k-th frequency | 2 | 17 | 77 | 49 | 45 |
| | 4 | 35 | 56 | 28 | 24 |

380 misses on 1,000 nodes allow two owners. By frequencies, that saves at most 42 ms an iteration, or 3.4 s of a job. But it doubles every node's 7 MB,
which takes back up to 28 ms at 2 Gbit/s. Which planes miss changes, while kernels and owed answers stay with their owners, so the halves would
also collide. It needs a second native convolution. It is worth building only if real machines show the nodes waiting for owners.

## The question for separate machines

Is 2048³ twice as fast on 1,000 one-core machines as on 256, and does a killed machine cost at most 1.4 times? The fullest node has 3 rows against 8, and 2 planes
against 5, so about 2.6 times is the limit. What one machine can't show is the cost of the second hop and its bytes on real links, how long the slowest of 1,000 holds
each sum up, and whether a slow link is still blamed on the right node.

    python -m benchmarks.many_machines etcd://HOST:PORT --nodes 256 1000 --lose-with 'COMMAND {}'

With `NEARHIT_EXCHANGE_GROUPS=1` on the nodes, the same run times the direct route.
