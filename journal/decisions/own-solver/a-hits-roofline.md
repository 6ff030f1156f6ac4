---
summary: Memory bounds the gain on 2 ms calls, and over sockets a client spends on sharing only what a fetch could save
status: stands
release: 0.4.0
---
# The roofline of the two loads of 2 ms

The targets are 1.35 times the uncached speed for results of 4 MB, and on the skewed load 1.3 times and more than private caches give. Neither is met as stated.
No machine was quiet. On the 32 cores used here, the virtual cores together waited 280 to 690 s for their host in each run of about 90 s.

## Results of 4 MB

Processor time for a hit in `benchmarks.cache.large_results`, among four clients: 0.47 ms for the key, 0.46 for the checksum and about 0.2 for Python.
A bare inner product over 8 MB took 0.29 ms. The promises need both passes, since the caller may have changed the input and anything may have changed the result.

With a transform of 2 ms, 1.2 ms of the caller's own and 73% of hits, the speed is 3.2 / (3.2 − 0.73 × (2 − hit) + 0.15), where the last term is the misses' cost.
That is 1.18 for a hit of 1.13 ms, and 1.25 with no Python at all. The target needs 0.66 ms. Three runs gave 0.97, 1.10 and 1.15; the first had only 36% of hits, which we did not trace.

| Attempt | Result |
|---|---|
| Read the input and the result backwards, to share the core's cache with the caller (`experiments/cache_designs/backward_passes.py`) | Key 0.450 against 0.449 ms, checksum 0.279 against 0.298, and the caller's read unchanged. Three runs agree |
| No copy, with `copy=False` | 1.19 and 1.23, where `wrap` gave 0.98 and 1.13 |
| One pass for both, wider vectors, a second core, copy-on-write | They lost [earlier](one-pass-for-a-hit.md), and [again](a-call-with-cold-caches.md) |

## The skewed load in one machine's memory

| Clients, each with 469 calls an iteration | Private | Shared | Hits | Median hit |
|---|---|---|---|---|
| 4, in one job, one run | 1.33 | 1.65 | 46%, 65% | 0.23 ms |
| 32, in eight jobs, three runs | 0.96–1.15 | 1.01–1.12 | 39%, 53% | 0.42 ms |

Jobs share nothing but the machine, so that is what the second row lacks. A hit takes twice as long there, and the cost rule leaves out more calls.
The load's computing is a fixed 2 ms of processor time, so the uncached run pays nothing for busy memory.

Among four clients, one spends 1.6 of its 6.3 s in the cache, and 0.65 of that in the passes. By that profile, matching repeats by digest alone would save about 3%,
and not keying their results 1%. We built neither; the first would rest a hit on 64 bits.

## The skewed load over sockets

Here shared caches were slower than private ones. A profile showed why: a client spent 0.2 to 0.3 s of 10 on exchanging keys and up to 0.25 on fetches, and the nodes work for both too.
Trials of prompt news were sized by the whole compute time of the misses, and fetching ahead had no budget.

Trials are now sized by what a fetch could save on the client's own results, unless it has neighbours in memory. Fetching ahead gets 20 ms, 0.5% of the compute time, and half of what others' entries save.
The two were measured only together:

| | Before | After | Private |
|---|---|---|---|
| 4 clients: their processor seconds for keys, two runs | 1.14, 1.32 | 0.58, 0.75 | |
| The same, for fetches | 0.81, 0.96 | 0.25, 0.50 | |
| Their hits | 50%, 48% | 46%, 48% | 46% |
| 32 clients: seconds, three runs in turn | 18.4–19.7 | 16.5–18.4 | 14.9–17.6 |
| The slowest client's processor seconds | 12.1–12.5 | 11.8–11.9 | 11.3–11.6 |

Sharing still loses a little there, and could hardly win. A fetch costs its two ends about 1 ms, and 2 ms for each MB. Only three of the load's seven sizes repay that, by 0.3 ms on average over all seven.
Perfect sharing adds 28 points of hits, so it would save 0.08 ms of a call's 1.6, or 5%, if keys travelled for nothing. They cost about as much.

**A wrong count.** A fetched result that the client kept was counted among `wrap`'s local hits. So this entry's runs, and earlier ones, understate the share of remote hits over sockets, such as the 0.1% on 64 machines. That is mended.

**Tests.** `tests/cache/test_news.py`.
