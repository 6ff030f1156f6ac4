---
summary: On one machine an offloaded job is exact by default, since the cache's own arrays cost more bytes than its rounding saves
status: stands
release: 0.6.0
replaced: Wholly, by [no-ledger-on-disk](no-ledger-on-disk.md)
---

# An offloaded job on one machine is exact

## The problem

A cached job under a loose `--memory` took 1.2 times as long as the exact one. We took that for a narrow range of limits, in which only the exact solve fits.

## The measurement

A chip of 512²×128 on one node of 4 busy Xeon cores, in iterations 9 to 20, one run each. The limit is what is left beside the processes' fixed needs.
Bytes are the kernel's count for the process. The cached solve had a ledger of 12.1 bytes a voxel, and owed results of 4.3.

| Limit, bytes a voxel | 46 | 38 | 32 | 28 | 24 | 20 | 16 | 12 | 8 | 5 |
|---|---|---|---|---|---|---|---|---|---|---|
| Disk, bytes a voxel and iteration: exact | 0 | 0 | 3.5 | 7.4 | 15 | 23 | 31 | 41 | 52 | 61 |
| Cached | 0.1 | 14 | 26 | 34 | 43 | 57 | 65 | 71 | 75 | 87 |
| Core-seconds: exact | 0.73 | 0.73 | 0.79 | 0.81 | 1.0 | 1.1 | 1.2 | 1.4 | 1.4 | 2.0 |
| Cached | 0.97 | 1.2 | 1.1 | 1.6 | 1.9 | 1.9 | 1.9 | 2.2 | 2.3 | 2.3 |

**The range is not narrow: the cache loses at every limit.** Its state, total, ledgers and owed results are 34.5 bytes that are both read and written.
The exact solve reads and writes 14, and only reads its data term. Rounding takes the stack from 8.1 bytes to 2.4, which makes up for that only if the stack is on disk, and even then not fully.
Hits in a sixth of the lookups, which these iterations lack, can't close the gap.

## The options

| Option | Verdict |
|---|---|
| Race the two by the clock | The volume would depend on it, and both sets of arrays would need room |
| Model the bytes of both, and take the smaller | By count the cache wins only with under 6 bytes of ledgers and owed results, and no memory at all. Not worth a model |
| [Increments](../iteration/incremental-gradient.md) on disk | They add 12 bytes of traffic and spare the data term's 4. Half planes save 16, but only of a stack on disk. Not built |
| **Exact, unless all of the cache's arrays fit** | Chosen. `--cache on` overrides it |

The same goes for nodes that could share the exact solve's planes in memory, but not the cached one's. Between machines the links decide, so those jobs stay cached.
