---
summary: What a user's own solver gains against each target, and what limits the rows that miss
status: stands
release: 0.6.0
---

# The gain, row by row

All on three cores of a machine with a load of 40 to 70. [The manual](../../../docs/performance/cache.md#linear) has the runs. *Steadied* speeds are in units of each solve's own mean transform.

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
The code before these changes ran at 0.79 too. The likely cause is that a call's wait for a core counts as work that a hit would save. That is open.

Six clients that burst on one shard got 89.6% of real answers within 5 ms on these three cores, and none was wrong. Among 100 nodes, 99.9% of another's results were found.
Over 2.4 million inserts memory stayed flat, but the longest put took 46 ms of CPU, where an earlier run on a quiet machine had 8 ms. The cause was not looked for.

## What was not deleted

The gate of `solver=` stays, since declared solvers are to keep their near hits. It is about 600 lines, and has [one open fault](../../bugs/own-solver/a-restart-stopped-a-supposed-fixed-step-solver.md) that only deleting it would end.
The mirrors, boards and cost rule serve identical and unchecked hits, which also stay.
