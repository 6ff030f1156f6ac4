---
summary: What a user's own solver gains against each target, and what limits the rows that miss
status: stands
release: 0.6.0
---

# The gain, row by row

## As released

[The manual](../../../docs/performance/cache.md) has these runs, and their machines.

| Load | Target | Measured | Limit |
|---|---|---|---|
| FISTA with TV | 1.7 | 1.12; the examples 1.23 and 1.74 | 44% of hits on planes that are 62% of the time give 1.38 if the cache is free. The first 14 calls are exact, and the strongest planes can hold nothing. The rest is the cache's own time, the wait for the rank with most misses, and noise; those were not separated |
| ADMM | 1.7 | 1.47 | 55% of hits on 68% of the time give 1.60 if the cache is free |
| A fifth moving, on four machines | 1.4 | FISTA 0.96–1.52, ADMM 0.93–1.59, with 9 to 11% of remote hits | A free cache would give 1.3 to 1.4 at size 256, where the exchange and TV are half of the time, and 1.55 to 1.7 at size 128 with many views. [Remote hits needed a thread](../cache-sharing/results-that-follow-in-the-background.md) |
| 4 MB of 2 ms, eight jobs | 1.25 | 0.92–1.01 | A life of four costs 3 × 0.82 + 2.44 = 4.9 ms, and saves 6. With 12 exact calls and the caller's own passes that is under 1.1, so the cache steps aside. Keys and checksums alone would cost 2.2 ms |
| A hit beyond its key and checksum | 0.1 ms | 0.11 at 64 KB and at 512 KB, 0.27 at 4 MB | It is Python, and presumably slower on caches that a large chunk has emptied |
| Inputs that never repeat | 1.05 | 1.00–1.05 | Met, with a core for each client. Conjugate gradients were not run again |

| Microseconds of CPU for one chunk a call, from memory | 64 KB | 512 KB | 4 MB |
|---|---|---|---|
| Key and checksum | 11 | 77 | 547 |
| A hit, with those | 121 | 189 | 815 |
| A miss, beyond its function | 282 | 482 | 2,441 |

## The first measurement

This used an MPI solver whose planes were more of its time, on three cores of a machine with a load of 40 to 70. [Earlier figures](earlier-figures.md#linear) has the runs. *Steadied* speeds are in units of each solve's own mean transform.

| Load | Target | Raw | Steadied | Limit |
|---|---|---|---|---|
| FISTA | 1.7 | 1.12–1.34, split 1.42–1.74 | 1.35–1.47, split 1.51–1.54 | The planes are 78% of the solve, so 53% of hits give 1.7 only if the cache is free. It takes 4 to 5%. The first 14 calls are exact, and the strongest planes can hold nothing. A detail of 1 in place of 0.3 adds four points of hits |
| ADMM | 1.7 | 1.60–1.64 | 1.69–1.71 | About met |
| A fifth moving, nodes on one machine | 1.4 | FISTA 1.33–1.45, ADMM 1.46–1.55 | 1.42–1.57 | Met, with 12 to 14% of remote hits. Not run over a link |
| 4 MB of 2 ms, three clients | 1.25 | 0.93–1.01 | | A life of four costs 3 × 1.04 + 2.85 = 6.0 ms, and saves 6. Keys and checksums alone would be 2.4 ms, for about 1.3 at most, once the caller's own 1.3 ms a chunk and 12 exact calls count |
| A hit beyond its key and checksum | 0.1 ms | 0.09 at 64 KB, 0.2 at 512 KB, 0.3 at 4 MB | | Met for small chunks. The rest is presumably the same Python on caches that the chunk has emptied |
| Conjugate gradients; inputs that never repeat | 1.05 | 0.99–1.03; 1.03–1.04 | | Met |

## A cheaper opening

The ADMM at first got 20 to 37% of hits: following every location through the 12 opening calls overran the loss budget, so a rank stopped just before its verdict. The first nine now store nothing, and a promising opening may overdraw further. Together that gave 55%.
A deeper overdraft alone was worse where it still fell short, since the debt took 35 calls to repay. So a quarter of the locations now go on when the others must stop.

## Many clients

30,000 lookups of 2 ms take three cores 20 s an iteration, so 64 clients ran 1,280, for 32 iterations. With two of eight cache processes killed or paused, nothing was wrong, and the speed was 0.80 and 0.79.
The code before these changes ran at 0.79 too. Faults were not the cause: without them it was 0.82.

A function's waits for a core counted as work that a hit would save. By that clock the cache had saved 1.8 s and spent 1.4 s in each client. In CPU time it had saved 0.17 s of 1.3 s, and spent 0.5 s with its threads and shards.
These are single runs on four cores, each change on top of the last:

| Change | Iterations | Speed |
|---|---|---|
| None | 32 | 0.80–0.86 |
| The prices leave out waits for a core, and count the shards' work on notes | 80 | 0.88 |
| A client's chores slow to once a second while its cores are crowded | 48 | 0.89. Its threads' share fell from 5% to 3% |
| Notes rest while none arrives | 48 | 0.89 |
| Notes and results travel in the background | 80 | 0.87 |

So the promise of 0.95 is still missed there. Under a tolerance of 0, where every call goes straight through, the same clients run at 0.94 by CPU time. A call that costs 9 µs with warm caches costs several times that, and the chores go by the wall clock while each client has a sixteenth of a core.
The trials' allowance of 3.5% and the nodes' own time make up most of the rest. With calls of 10 ms, the same 64 clients run at 1.56.

With a core for each, 64 clients on 16 machines ran 30,000 lookups an iteration while one cache process was killed and one paused. Nothing was wrong or late, and the speed was 1.00 with 22% of hits.
That was before results followed in the background. Afterwards 16 such clients ran at 1.17, with 49%.
But the 64 then took 124 s against 105, in one run with the same faults and 53% of hits. The slowest client's processor time fell 1.21 times, and one call spent 1.1 s in the cache. Equal jobs differ by a third on those hosts, so we don't know whether the cache or the hosts lost that time.

Six clients that burst on one shard got 89.6% of real answers within 5 ms on these three cores, and none was wrong. Among 100 nodes, 99.9% of another's results were found.
Over 2.4 million inserts memory stayed flat, but the longest put took 46 ms of CPU, where an earlier run on a quiet machine had 8 ms. The cause was not looked for.

On the released code, 64 bursting clients on 32 Zen 3 cores got 71% of real answers within 5 ms, where an earlier release had 99.9% on another machine. We did not separate the machine from the code.
Eight clients on four crowded cores got 32 to 44% with the lookups that [no longer sleep](../../bugs/cache-sharing/a-sleeping-lookup-woke-late.md), and 40 to 52% before.

## What was not deleted

The gate of `solver=` stays, since declared solvers are to keep their near hits. It is about 600 lines, and has [one open fault](../../bugs/own-solver/a-restart-stopped-a-supposed-fixed-step-solver.md) that only deleting it would end.
The mirrors, boards and cost rule serve identical and unchecked hits, which also stay.
