---
summary: Measured round trips decide who waits, and requests follow a grid
status: stands
release: 0.1.0
replaced: The grid, by [sharing-in-a-large-cluster](sharing-in-a-large-cluster.md)
---

# Not waiting for the network

## The problem

On 716 one-core machines with a round trip of about 2 ms, 95% of lookups took over 5 ms, `wrap` took
1.21 times the uncached time, and a client opened 125 connections. Every local miss asked a shard, and
every put told one. Separately, a crashed client's entries were soon lost.

## Who waits

Each peer has a measured round trip. A lookup asks a shard only if that is under half of the time left
and half of the recompute time, or under a quarter of the time left if nobody knows the recompute time.
A search is given up at 60% of the time left, so that the miss is prompt too. Otherwise the lookup is
answered from what is here. A plain `lookup` that could not wait is repeated in the background 20 ms
later, unless the caller has stored a result by then. A wrapped function always has, so it relies on
asking ahead along the cycle.

The old account for searches (`when-a-fetch-pays.md`) stays, but could not do this alone: it does not
cover `lookup`, it learns by losing, and it never saw the background threads.

## Who pays for the background

On one core, background work is the solver's time. With 10 nodes and useless inputs, a 2.5 s job of 2 ms
calls spent these CPU milliseconds outside the solver's thread (two runs each):

| | Client's other threads | Cache processes (3 to 10 when idle) | Requests |
|---|---|---|---|
| Advances of 10 and 5 ms; every peer measured; four reports a second | 30, 37 | 58, 34 | 51, 59 |
| **Nothing spent before it is earned** | 31, 29 | 33, 30 | 19, 21 |

Publishing may use 0.75% of the time that its entries took to compute, and prefetching 0.25% of the time
of the misses. Each also gets a quarter of what other clients' entries save, so sharing grows fast where
it works. The price: a client that only produces cheap results for others publishes a part of them,
unless it calls `flush`.

## Connections

| Option | Links of a client at 1,000 nodes | Why not |
|---|---|---|
| A bounded pool of direct links | bounded at one time | It still opens one to every shard, again and again |
| Each job's index on log N shards | log N | Those shards' work grows with the cluster |
| Clients take the first hop of a grid themselves | 27 for each thread that talks | The fan-out runs under the solver's interpreter lock |
| **Everything through the client's own node, then along a grid** | one for each thread that talks | Built. Three more hops, and payloads are stored and forwarded |

Only the last was built; the others were ruled out by count. The grid has at most 16 nodes along an axis,
so a node has at most 15 log₁₆ N neighbours (rounding the logarithm up), and 27 at 1,000. Up to 16 nodes
nothing is relayed. Clients choose routes, so a cache process still needs no roster. Requests that share
a hop travel as one, but relays don't hold requests back to merge those of different clients. That is
the next saving if relaying proves dear.

## Entries that outlive their client

The arena already outlived its client, but was dropped whole as soon as a successor needed some of its
memory, and its keys were only in distant shards. A client filled 60 of a node's 64 MB and was killed;
its successor stored 5 MB and asked 3 s later. It got 31 of the 60 before, and 52 now. The node now
has a list of each arena's entries, keeps the file open, and frees it from the top as the room is needed.
The successor maps it and searches the list itself, so it needs no cache process after that.

Moving the arena into the cache process was ruled out: a put would wait for a process that may be paused.
Freeing pages under a client that has closed its cache but still holds results in place would zero them.
A lock on the arena's file, which the kernel keeps until the last mapping has gone, prevents that.

## What it gives

All on 3 cores of a shared machine, at load averages of 80 to 130 for its 32 cores.

| Case | Result |
|---|---|
| `benchmarks.cache.mpi_fista --chunks 8`, 3 ranks, two sets of three runs: alone, and through a cluster | 1.30× and 1.33×; 1.48× and 1.40× |
| 10 clients of `wrap`, every chunk moving, answers 2 and 20 ms late: time over uncached | 1.02 and 1.10, one run each |
| 20 imitation machines, sharing the 3 cores | 1.6 to 3.9 links a client; 86% of calls within 5 ms |

Background threads run under `SCHED_BATCH`, so that waking does not take the core from a lookup. In one
pair of runs, calls within 5 ms went from 99.85% to 99.92%, which is weak evidence.

## What failed

- **Trying each unmeasured peer once.** Every slow call of a run was in its first second, one for each
  peer and tenant. Other machines are now taken to be like the first that was measured.
- **Letting cheap calls connect.** Five first searches took 15 ms, of the 20 ms that `wrap` may lose
  before it steps aside. A call under 5 ms now waits only for peers that have been measured.
- **Serving trimmed entries.** Sending from a freed page brings it back, and a 64 MB node held 76 MB.
- **The checker caused what it measured.** It read the thread's CPU time before the clock, which invites
  the kernel to switch threads just before a deadline begins. That gave late hits in every loaded run.
- **A pause before the first look failed the checker.** With 9 clients on 3 cores, 82 of 24,615 calls
  were late hits that a pause after the last look explained, and 4 were not. In all four the pause fell
  between the caller's clock and the lookup's first statement, which no code in the cache can see.
- **A FISTA benchmark on flat 0/1 masks** got no hits at all, with or without a cluster. The benchmark now
  uses the examples' discs and a tomographic operator. Its first uncached run took 6.4 s and its second
  3.8 s, until the allocator was put in the same state for every run.
- **A test that wanted one answer in 50 lookups.** One late answer opens the breaker, and the other 49
  are then over in 4 ms. With the shards paused, all 50 were late within 9 ms.

## On 1,000 machines

Version 0.1.0 had run on 716 one-core machines: 95% of calls took over 5 ms (median 6.0 ms), a useless load took 1.21
times as long, and a client opened 125 connections. On 1,000, this design gave 1.4% (median 0.26 ms), 1.06 times and
under two connections. So the network is out of a lookup's way, but the targets of 0.1% and 1.03 are missed.

- **The core is what is left.** 95% of the slow calls would have been prompt without their wait for it. The waits
  cluster at 4 to 8 ms, about a scheduler's slice or two, and a few machines have most of them: 168 on the worst, and 2
  on a quiet one. We guess that those relay for others, and that the cache process or the tunnel takes the core from
  the client. We did not record which process ran. Running the cache process at idle priority is untried.
- **Two calls failed the checker**, at 106 and 24 ms, with only 5 and 6 ms in the run queue. The host may have
  stopped the virtual machine, which the record can't show. It should record stolen time too.
- **We were wrong that 47% hits must be a gain.** `wrap` took 1.07 times as long on the useful load, though 0.80 on
  three imitation machines. The likely cause is that among 1,000 clients one always misses nearly everything in an
  iteration, while each client's cost model sees only its own saving. `lookup`, with 94% hits, took 0.34 times.
  Clients could refresh in the same iterations, as they already probe together. That is not built.
