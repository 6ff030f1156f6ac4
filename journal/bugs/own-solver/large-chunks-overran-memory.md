---
summary: Large compressed chunks, and the many sources of a virtual scan, took memory that `plan` didn't count
status: fixed
release: 0.3.0
---

# Large compressed chunks, and the many sources of a virtual scan, took memory that `plan` didn't count

Suspected by a review by a model, and then measured as the growth of one process that reads single frames on four threads:

| Storage | MiB |
|---|---|
| Chunks of 65 MiB: gzip with shuffle, LZF, Bitshuffle, Blosc, Zstd | 132, 103, 124, 102, 182 |
| Such chunks without a filter | 2 |
| A chunk for each sinogram, of 0.4 MiB | 22 |
| 40 sources with a chunk of 2.5 MiB each, compressed or not | 135 and 126; now 42 and 24 |

**Causes.** HDF5 decodes a whole chunk to read any pixel of it. And each source of a virtual dataset has its own cache of chunks, 8 MiB in HDF5 2.0, which it keeps until the scan is closed.

**Fix.** A stack declares three times its largest filtered chunk, also in its sources, if that is over 4 MiB. The job stores the most that projections, flats or darks need, and `MemoryNeeds` counts it
once, since h5py lets one thread in at a time. Virtual datasets are opened without a cache of chunks.

**Cost.** Such a scan needs a higher `--memory`, for the whole job. Behind a virtual dataset, a chunk of several frames is decoded again for each batch that needs it.

**Limit.** The command still holds all frames of a chunk on each thread while it screens. `--memory` doesn't cover the command.

**Tests.** tests/scans/test_reading_memory.py and `test_decoding_large_chunks_keeps_within_the_memory_that_plan_gives`.
