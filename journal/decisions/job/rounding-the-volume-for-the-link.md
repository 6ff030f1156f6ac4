---
summary: A cached job's rows cross the command's link in 15 bits a voxel in place of 23, rounded to a few millionths of its high density
status: stands
release: 0.6.0
---
# Rounding the volume for the command's link

**The problem.** [The link's packing](the-commands-link.md) was chosen when the solver kept 16 bits. It keeps float32 again, whose low bytes are noise.
So the slab's 8.6 GB became about 6 GB on a link of 450 MB/s, and writing took 13 s with the nodes 89% idle. The disk needs 5 s.

Bits a voxel, and the relative L2 error. The chip is 512²×128 after 80 iterations.

| Way | Chip | Pure noise | Against it |
|---|---|---|---|
| Without loss | 23.3 | 27.3 | |
| Fewer bits of each float's mantissa | | | 13 bits would be 1.3% off in a matrix of 0.2% contrast, once its mean is removed. Not built |
| An earlier iterate during the solve, and then the difference | | | The command must hold the volume, and the disk still writes all of it at the end. Not built |
| 12 bits of the range of each run of 128 voxels | 9.6, 0.024% | 11.7, 0.056% | Beside a dense grain its step is all of a faint feature |
| An eighth of the usual change between neighbours in that run, and at most 1/2048 of its range | 9.6, 0.020% | 11.6, 0.056% | See below |
| **One step, of 3 to 6 millionths of the 99th percentile** | **14.9, 0.0002%** | 19.6, 0.0002% | |

**A wrong guess.** The fifth was built and merged first, since its error is far below the volume's own roughness and a fiftieth of the limit on drift. But the limit that binds is the one on faint features.
In a noisy run its step is 100 to 500 millionths, so a feature of 300 millionths would change by a tenth. It also applied only from 256 MiB on, where no test of accuracy would have seen it.
Today's step changes no mean of 3³ voxels by more than 1.1 millionths in these two volumes, and 3 at the very most. It applies at every size, and takes no more time to pack than the floats did.

The step is a power of two, so zeros stay zeros and no sign changes. It applies only to rows that pass through a command, in a job that uses the cache. An exact job keeps every bit on every route.
This is rounding, and no reuse. By its bytes the slab's writing should take 9 s. On [slower machines](touching-memory-ahead.md#what-real-machines-showed) it took 11.7, at about 390 MB/s on the link.

A disk that takes 650 MB/s of floats needs 300 MB/s on the link with it, and 470 without. Links have carried 300 to 700, so it stays.

Only volumes from 256 MiB on are rounded. A smaller one would gain under a second, and its last bits would depend on which node wrote it.
