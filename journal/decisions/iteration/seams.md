---
summary: TV works out the seams between its tiles first, in place of copying their rims; the passes are at three quarters of the memory's roofline
status: stands
release: 0.6.0
---

# The passes against their roofline, and TV's seams

## The roofline

On 32 EPYC cores with AVX2, small loops read 102 to 113 GB/s, and add in place or copy at 111 to 122. So a byte for each voxel of 1024²×256 costs 2.2 ms.
A z transform whose arrays stay in the cache takes 18 ms. Every pass but the forward one of half floats is therefore bound by memory.

These are milliseconds in 8 processes of 4 threads, until the slowest has ended, as medians of 15 in turn. There are 257 planes.

| Pass | Bytes a voxel | At 120 GB/s | Measured | Of the roofline |
|---|---|---|---|---|
| Exact: forward | 12 | 27 | 36 | 75% |
| Inverse, with the gradient step | 20 | 45 | 60 | 75% |
| TV, with rims; with seams | 28 | 63 | 87; 79 | 72%; 79% |
| [Incremental](incremental-gradient.md): forward | 6 | 14, and 18 by arithmetic | 20 | 91% |
| Inverse | 12 | 27 | 36 | 75% |
| TV, with rims; with seams | 34 | 76 | 105; 96 | 72%; 79% |

## Seams

A tile of TV needed three old lines of its neighbours for every row, which were copied first. With the reads that a store causes, that is five lines' traffic for each tile and row.
Thin tiles paid that too often, and deep ones carried more from row to row than the caches hold.

Now a first round of tasks works out the two lines of floats that a boundary comes down to, and stores them past the caches. That is half the bytes, and no line is stepped twice.
The threads no longer wait for each other within a round, and the bits are the same.

| Slices in a tile | 8 | 11 | 16 | 22 | 32 | 64 |
|---|---|---|---|---|---|---|
| Exact, rims (8, 16 and 64 on another host) | 114 | | 92 | 89 | 87 | 95 |
| Exact, seams | 90 | 84 | 81 | **79** | 82 | 91 |
| Incremental, rims (likewise) | 133 | | 111 | 105 | 105 | 123 |
| Incremental, seams | 106 | 100 | 97 | **96** | 100 | 123 |

## What did not help

| Idea | Result |
|---|---|
| Groups of 64 columns in the z transforms, so that they fit a core's 512 KB | 2 to 4% faster. Ports need 128 |
| No requests for the next group's planes | Within 3% |
| TV without requests for later lines; one line ahead for two; more of them | 3% slower; the same; 4% slower |
| Ordinary stores for the step in half floats | 8% slower |
| Padded lines for the exact state | Within 3%, or 5% slower in TV |
| Tiles in a pipeline, each a row behind the last | Not built. By count it saves 1.7 more bytes, but one slow thread would hold up the others, and thin bands would have no parallel work |

## Why the passes are not fused

Fusing the inverse transform, TV and the next forward one would take the exact passes from 60 bytes to 48. A z transform needs whole columns, so a thread would carry
a wavefront of 256 slices, at about 50 bytes a voxel with its panels. That is 13 MB for whole rows, and 0.8 MB for 64 columns, which would also need seams along x.
The table shows TV alone losing a seventh once a thread carries 2.3 MB. [Two](bytes-in-memory.md#fusing-gains-nothing) [trials](the-limit-on-32-cores.md#what-failed) on these machines had drawn level at best,
one of them with narrow tiles and without their seams. We did not make a third.
