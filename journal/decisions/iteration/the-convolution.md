---
summary: Rows first, a block's tiles together, and a work array of 16 bits for changes; what limits a convolution on Zen 3
status: stands
release: 0.6.0
---

# The planes' convolution

## The problem

Convolutions were over half of an iteration on one machine: 0.26 s for 271 planes of 1024² on 32 cores. The aim was 1.6 times that speed with AVX2, at full padding.

All times are from `python benchmarks/planes.py --lanes 8`, in **nanoseconds a pixel on one core**, on virtual machines of 32 AMD EPYC cores (Zen 3), with 4 or all 32 busy.
Each is a second's mean. The same build differs by up to 5% between runs with 4 cores and 10% with 32, so small differences below mean nothing.

## The roofline

For a pixel of a 1024² plane. [The machine](the-limit-on-32-cores.md) runs at 3.15 GHz, and its 32 cores do the arithmetic of 24.

| Limit | A pixel's work | 4 cores | 32 cores |
|---|---|---|---|
| Four vector pipes | 54 operations, counted | 4.3 | 5.7 |
| Six instructions a cycle | 113, by cachegrind; 139 before, with ports | **6.0** | 8.0 |
| Memory at 120 GB/s, exact | 84 bytes: 16 of the plane, 64 of the work array, 4 of the kernel | | **22.4** |
| The same for a change | 52 bytes, or 44 from half floats | | **13.9** |

So one machine waits for memory, and a cluster's small nodes for their instructions. A build whose tiles all overlap, so that the work array stays in the cache,
showed the same: 17.5 for 28 on 32 cores, and 10.1 for 11.4 on 4.

## What we kept

| | 640 | 1024 | 2048 | 2560 |
|---|---|---|---|---|
| 4 cores, before | 16.6, 14.8 | 17.1, 15.2 | 18.3, 16.0 | 18.5, 16.4 |
| Exact | 12.7, 11.8 | 12.4, 12.6 | 14.6, 14.1 | 14.9, 14.3 |
| 32 cores, before | 29.0, 30.0 | 31.2, 31.1 | 33.2, 35.2 | 34.6, 34.9 |
| Exact | 26.3, 28.5 | 27.8, 29.1 | 29.3, 32.6 | 31.8, 32.3 |
| A change | 19.8, 21.6 | 20.6, 21.7 | 22.7, 26.3 | 25.4, 25.5 |

**The aim is missed.** A change takes 1.4 to 1.5 times less on 32 cores. An exact plane takes 1.1 times less there, at 80% of its roofline, and 1.15 to 1.3 times less on 4 cores, at half of its own.
In a whole exact iteration at 1024²×256, planes went only from 252 and 258 ms to 244 and 236.

| Change | By itself |
|---|---|
| **Rows first.** The plane was read in groups of 64 columns, whose samples filled the second cache. Now a strip is 8 rows, which are fetched during the last strip's arithmetic, and each part goes to its tiles while it is in the nearest cache | One core: 13.2 to 12.2 at 1024, and 16.6 to 13.6 at 2048. On 32 cores it first **lost** 5 to 10% |
| **A block's tiles lie together,** in place of a strip's. Blocks were no longer visited in their order in memory, which we believe wasted what the processor fetched ahead | 32 cores at 2048: 35.5 to 28.9. Visiting the old layout in order gave 30.0 |
| **Passes of 8** with AVX2, which had lost to passes of 4 | 4 cores at 1024: 13.0 to 11.7. Nothing on 32 |
| **Narrow tiles for changes:** 16-bit integers, with a unit for 128 values. They need no scale from the caller and no half-float instructions, and halve the transposes | 32 cores: 28 to 21 at 1024, within a tenth of the build without memory. 4 cores: 5% |
| A butterfly of 8 takes its values late and gives them early | 2% fewer instructions and 10% fewer stores; no time that we could measure |
| A gap between the panel's parts | Within the noise at 1024, and 3% at 2048 |

### Narrow tiles and faint features

A change's result is off by about 5e-5, a tenth of what the half floats around it lose. Only [the incremental route](incremental-gradient.md) uses them, from 384 pixels on, since it refreshes its gradient.
The route between machines doesn't refresh, and its nodes would gain 5%. For bead plates, with the smaller ones forced to use them, as the median (and largest) local change in millionths and the worst contrast:

| | Floats | Narrow |
|---|---|---|
| 12 of 192²×64 | 3.6 (8.7), 1.1% | 4.1 (7.8), 1.1% |
| 8 of 128³ | 5.2 (10.3), 1.0% | 5.8 (9.1), 1.0% |
| 4 of 384²×96 | 2.8 (3.1), 0.7% | 2.9 (3.1), 0.9% |
| 4 of 512²×128 | 4.5 (12.0), 0.9% | 5.5 (11.0), 0.6% |
| One of 768²×48 | 4.2, 0.5% | 5.0, 0.9% |
| One of 768²×128 | 8.5, 0.6% | 8.9, 0.4% |

## What failed

| Idea | Result |
|---|---|
| An innermost pass of 32, so that 2048 takes three passes | 7% fewer instructions, and 2 to 7% **slower** on Zen 3. Removed |
| Pinning each value to the source's order with empty `asm`; `-fno-tree-ter`; `-fschedule-insns` | 1% fewer instructions at most |
| Constant twiddles as a tangent and a common factor | 1% more instructions: the moves that fused operations need cost more than they save |
| Loading each value only once, and constant spans in the inner passes; `-mtune=znver3`; aligned loops | The first two together 1 to 5%, in five runs. The others nothing. So loads don't set the pace |
| Chunks of 32 butterflies; prefetching to the nearest cache, or past the others | Within the noise. Without prefetches, 8 to 15% slower |
| Ordinary stores to the work array | Exact planes on 32 cores: 35 for 28 |
| The even and odd halves in turn, or a plane for the threads that share a cache | Not built. Half a work array is still 8 MB, where a core has 2 to 4, and a virtual machine isn't told which cores share one |
| Arithmetic in half floats | Not built. These machines lack it, and the prototype's error was 25 times that of narrow tiles |
| Tiles of 24 bits for exact planes | Not built. By count they spare 19% of the traffic, at an error near that of floats |

A wrong guess: from the count of instructions we expected 7.5 ns. The loops run 3.2 to 3.5 instructions a cycle, in every pass alike.

## Gridding

It shares the transform, of which it needs half. But two thirds of a backprojection is spreading: 165 instructions for a sample, 18 of them stores, since a patch's six rows each take three vectors.
Taps now come from a table with their slopes, the taps along y are broadcast from memory, and the samples of the next lines are fetched early. That leaves 141 instructions.

| Two runs each | Backproject | Project | A quadrant of lags |
|---|---|---|---|
| 32 cores, 2048, before | 43.9, 42.5 | 38.9, 37.2 | 33.3, 29.5 |
| After | 38.8, 37.4 | 36.7, 32.4 | 29.5, 26.3 |
| 32 cores, 1024, before | 36.6, 38.3 | 33.9, 32.4 | 26.2, 25.8 |
| After | 36.1, 37.1 | 32.6, 32.3 | 26.4, 26.3 |

On 4 cores it gained nothing that we could measure: 25, 22 and 17.5 at 2048. We stopped there, at about half of the rate that its instructions allow. A backprojection costs under two convolutions,
so all of the gridding is about 5% of a job's work on planes. Opposite views could share their taps, for perhaps 1.5 times, but only where angles are paired.
