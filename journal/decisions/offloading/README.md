# State larger than memory

| Entry | Summary | Release | Status |
| --- | --- | --- | --- |
| [band-pipeline](band-pipeline.md) | Iterations use rings of buffers and direct I/O, and replay steps in place of writing them | 0.4.0 | Replaced: Its stacks on disk and their exchange, by [offloaded-planes-in-memory](offloaded-planes-in-memory.md); what a damaged total costs, by [damaged-total-on-disk](../../bugs/saves/damaged-total-on-disk.md) |
| [bytes-with-a-tenth](bytes-with-a-tenth.md) | With a tenth of the state in memory an iteration moves 64 bytes a voxel exactly and 56 to 89 cached, so half of 0.5.0's time is out of reach | 0.6.0 | Replaced: Its cached solve, by [no-ledger-on-disk](no-ledger-on-disk.md) |
| [entries-on-disk](entries-on-disk.md) | A separate table for entries on disk | 0.1.0 | Replaced: Wholly, by [one-path](../iteration/one-path.md) |
| [entries-on-other-nodes](entries-on-other-nodes.md) | Cache-only nodes hold copies for an offloaded job | 0.1.0 | Replaced: Wholly, by [one-path](../iteration/one-path.md) |
| [exact-on-one-machine](exact-on-one-machine.md) | On one machine an offloaded job is exact by default, since the cache's own arrays cost more bytes than its rounding saves | 0.6.0 | Replaced: Wholly, by [no-ledger-on-disk](no-ledger-on-disk.md) |
| [no-ledger-on-disk](no-ledger-on-disk.md) | An offloaded cached solve keeps only its gradient and rounds its steps, since ledgers cost more bytes than their hits save | 0.6.0 | stands |
| [offloaded-planes-in-memory](offloaded-planes-in-memory.md) | An offloaded solve keeps its planes in memory before its state, exchanges them in lanes, and streams them if most of the state fits | 0.4.0 | stands |
| [offloading-the-small-state](offloading-the-small-state.md) | One pass over the state, which also makes the next misses | 0.2.0 | Replaced: Its paging, by [band-pipeline](band-pipeline.md) |
| [offloading](offloading.md) | Page the state in bands of rows, by direct I/O | 0.1.0 | Replaced: Its routes, by [one-path](../iteration/one-path.md) |
| [saves-on-one-small-disk](saves-on-one-small-disk.md) | Where one machine's disk lacks the room for two copies of a save, its nodes share the files | 0.4.0 | stands |
| [where-the-disk-idles](where-the-disk-idles.md) | A settled offloaded iteration keeps the disk busy for three quarters of its time; five changes gained 3% or less there, and half of 3bf9bc0's time is out of this design's reach | 0.4.0 | stands |
