---
summary: A cached job's rows cross the command's link in 10 bits a voxel in place of 23, rounded below the volume's own roughness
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
| An earlier iterate during the solve, and then the exact difference | | | A change of a thousandth still has 14 bits, and the command must hold the volume. Not built |
| 12 bits of the range of each run of 128 voxels | 9.6, 0.024% | 11.7, 0.056% | See below |
| **A step of an eighth of the run's roughness, and at most 1/2048 of its range** | **9.6, 0.020%** | 11.6, 0.056% | Twice the time to pack |

The fourth was built first, and its figures look the same. But within 128 voxels of a dense grain its step is 1/3000 of that grain, which is all of a 10% feature in a body 300 times lighter.
TV makes such a body flat, so the error would not average out. The **roughness** is the geometric mean of the changes between neighbours, which two edges hardly raise.
An error far below it is dithered by the volume itself. Where a volume is perfectly smooth, the step falls to a float's own.

Steps are powers of two, so zeros stay zeros and no sign changes. The runs start at column 0, so any team rounds alike.

**Where it applies.** Only to rows that pass through a command, of a volume of 256 MiB or more, in a job that uses the cache. An exact job keeps every bit on every route.
This is rounding and no reuse, and it is now most of such a job's drift: 0.02%, where the solve's own was 0.0005%.

On a busy Xeon, packing takes 15 ns a voxel on the nodes, against 8.5 without loss, and unpacking 10 against 7.
