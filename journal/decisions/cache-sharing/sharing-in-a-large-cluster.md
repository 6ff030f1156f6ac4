---
summary: Clients reach nodes directly over a bounded pool, each job's index lies on a tenth of the nodes, and keys travel ahead
status: stands
release: 0.4.0
---

# Sharing in a large cluster

## The problem

Past 16 nodes every request crossed up to four relays, under one shared estimate of the round trip. A client found 99% of another
node's results on 16 nodes, 5% on 17 and 2% on 64. With the estimate forced open it found 43 to 50%, so the relays themselves were too slow.

## Direct links

A client keeps its 112 most recently used links, and 16 more for requests that nobody waits for. A call too cheap to wait for a handshake starts
one and goes on. With this, `benchmarks.cache.found` gave 99.5 to 99.9% on 17 nodes, 99.4 to 99.7% on 64 and 97.6 to 98.7% on 1,000, on an idle machine. The grid is deleted.

## Where the index lies

By count, on 1,000 nodes with 30 chunks a client, if every first call searched (`experiments/cache_designs/placements.py`). Each cell has the
shards that a client needs in 80 iterations, and the busiest shard's searches in one. A stripe is every eighth location of a block of 256.

| Placement | 8 skewed jobs, a fifth moving | One such job | One even job, staying put |
|---|---|---|---|
| All nodes | 232, 171 | 319, 762 | 30, 51 |
| All nodes, in stripes | 31, 610 | 140, 1,887 | 9, 160 |
| **A tenth for each job** | 93, 268 | 98, 955 | 26, 400 |
| A tenth, in stripes | 26, 681 | 75, 2,386 | 8, 672 |

All nodes overflow the pool. We shipped stripes first, and took them out after this count: they save links that the pool has room for, and
pile the busy locations up. The figures for direct links are from that version. Its runs with locations named by text had no stripes, and found 98.5% on 1,000 nodes.

The price is that a lone job's shards do ten times the mean work. A location that every client uses still draws one search from each. Only the clients' 1% budget for searches,
shedding and mirrors bound that.

## Keys ahead of their lookups

With cold processor caches a search takes 0.6 ms even on loopback, which a 2 ms call can't repay. So each `Publish` also asks its shard for what others
have published since. The answer has at most eight keys for each of the asker's lookups, and one copy of each result, so it doesn't grow with the job.
Nothing has to be predicted, so this also covers chunks that have just moved. If a lookup found a result that it could not fetch in time, that location's next result
is fetched in the background. A test shows such hits over a network that is 20 ms late; their gain has not been timed.

24 clients in 6 jobs, 400 skewed calls of 2 ms each for 16 iterations, single runs, before [exact-repeats](../own-solver/exact-repeats.md). Without a cache it took 14.7 s.

| Design | Arenas mapped: seconds, hits, share remote | Over sockets |
|---|---|---|
| Private caches | 16.6, 40%, 0 | 16.1, 44%, 0 |
| Publish at once, search at every miss | 24.6, 14%, 4% | 18.5, 25%, 0.1% |
| Keys ahead, on what puts earn | 16.1, 42%, 0.2% | 17.0, 36%, 0 |
| Keys ahead, no budget | 16.4, 55%, 39% | 17.1, 44%, 1.4% |

Keys that come once a second are too stale to hit, and so never earn more. All clients now try the full rate together in iterations 2, 4, 8 and so on, and keep it while it hits.
Over sockets a fetch of 1 MB took 1.5 ms, so at 2 ms a call there is nothing to gain, and the client rightly doesn't fetch.

## Chores, and the late hit

- **Wrong guess: the spin keeps the cache process off the core.** A remote hit took 1.71 ms with it, 1.74 when it yielded and 1.93 without it. It stays.
- **Relaying was a chore on other solvers' cores**, and is gone. The rest still run in threads: 1% of a core, or 4% while remote hits pay for it.
- **Idle priority is unmeasured.** On a one-core node it would stop fetches from being served while the solver runs. `experiments/cache_designs/idle_chores` is ready.
- **The [late hit](../../bugs/own-solver/a-hit-can-be-late-before-the-first-look.md) has no fix by construction.** A call that was held up as it was entered looks the same, from inside, as one that was made later. That proved true only of the kernel's share.

## What only separate machines can answer

Whether a first request to a holder, of four round trips, fits in 5 ms; the share of prompt lookups on one-core nodes, at either priority; and the gain.
`benchmarks.cache.found`, `large` and `replay` each take `--cluster etcd://HOST:PORT`.
