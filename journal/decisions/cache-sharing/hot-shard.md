---
summary: Mirror a busy scope's keys in its clients
status: stands
release: 0.1.0
---

# A hot shard: send the keys to the clients

## The problem

64 clients in lockstep each look up 64 keys in one scope of 4,096 entries. A scope has one shard, so
one core gets all 4,096 lookups at once, and the matches, with their keys, come to about 14 MB.

## Options

32 virtual cores (AMD EPYC, AVX2), 8 nodes, sockets between nodes, 1 KB results, 100 bursts after 20
of warm-up, timed from submission. An answer is real if it is neither late nor shed.

    python -m benchmarks.cache.burst --sockets --service experiments.cache_designs.faiss_redis:running \
        --designs nearhit:connect experiments.cache_designs.plain:{plain,batched,replicated} \
        experiments.cache_designs.faiss_redis:faiss_redis_replicated

| Design | Real within 5 ms | p50 ms | p99 ms |
|---|---|---|---|
| Plain: one request for each lookup | 0% | 11.3 | 16.7 |
| Batched, expired requests shed, breaker | 4.1% | 1.0 (mostly refusals) | 6.6 |
| The same, the scope on four shards | 6.5% | 5.3 | 7.8 |
| **The same, the scope mirrored in each client** | 99.9% (99.875) | 1.6 | 3.5 |
| Faiss in 8 processes that each hold the scope, and Redis | 2.1% | 10.9 | 21.2 |

Batching and shedding bound the wait but produce few answers. Replicas divide the load by four where
it needs dividing by thirty. Only mirrors put the work on the cores that ask for it. A client
subscribes once it has sent 16 lookups of a scope to the index within a second, and the shard pushes
every change before it acknowledges the publisher, so `flush` still means what it says. Results of
up to 4 KB travel with their keys. A mirror is dropped when it is too large, idle, or gets more than
eight changes for each lookup.

The price: the first bursts on a scope are late misses, until the copies have arrived (seven bursts,
or about half a second, here), and each client holds its own copy.

## What failed on the way

- **Scanning key by key in double precision.** 64 keys against 4,096 took over 5 ms by itself. The
  first 16 floats of all keys are now stored by dimension and ruled out 64 keys at a time: 0.2 ms.
- **One mirror for each scope and shard.** A partitioned scope paid a system call and a merge for
  every shard, and a shard's death would have thrown its mirror away at the worst moment. One copy
  for each scope now has a feed from each shard and outlives them.
- **A fair rival takes work.** Faiss behind one threaded server gave a p99 of 169 ms. The row above
  has eight times the processes that the published system has.
- **Sleeping on the socket.** With two clients a core, a client that slept for a 0.3 ms answer waited
  milliseconds to get its core back. Spinning for the first 0.4 ms halved late lookups in the replay
  (5.5% to 2.9%, with 8 clients on 4 cores).

## One payload, 64 readers

On one machine readers map the holder's arena, so there is no queue. Over sockets the holder sheds
what it cannot send in time, nobody waits past the deadline, and each reader that got the payload
keeps and publishes it. Readers prefer a copy on their own node, and otherwise spread over the
copies. With 512 KB, real answers went 12%, 12%, 30%, 95%, 100% over the first five bursts. Before
readers chose among copies and prefetched, they all went to the newest one and it took 22 bursts.

## Keeping a burst cheap

Checks that were added for each input made a burst a quarter slower than in version 0.1.0 (p50 2.1 ms against
1.7), all of it in the client's Python. A batch of like inputs is now checked, keyed and scoped once, and a
result's form is checked once for each kind. Both versions then gave 1.6 to 1.8 ms, with no new C.
