---
summary: With a narrow state, instructions count again, so the inner loops have fewer
status: stands
release: 0.4.0
replaced: Its account of the limit, by [the-limit-on-32-cores](the-limit-on-32-cores.md)
---

# Fewer instructions

## The problem

A cached iteration was 4.1 times from its roofline. [An earlier entry](bytes-in-memory.md) had found that only bytes count, but
[the narrow state](small-state.md) has since traded bytes for instructions. On one core, TV took three quarters as long a voxel inside the
cache as from memory, and the time of each loop was about its instructions times 0.4 ns.

The 32 cores below are an AMD EPYC virtual machine (Zen 3: AVX2, 512 KB of L2). It adds two volumes at 76 to 98 GB/s, as its neighbours allow.
Figures for one core are from a busy Xeon, with old and new running side by side, so they are rough. All are at 1024²×256 with a third of the planes missed.

## What we kept

Medians in ms on one core: for a plane, or for a pass over the whole volume.

| Change | Step | AVX2 | AVX-512 |
|---|---|---|---|
| Butterflies of up to 16; the odd frequencies' factors inside the first pass; a work array of tiles | Exact plane | 35.3 to 34.5 | 24.6 to 22.6 |
| The same, with a unit for each lane of a tile, where each vector had hidden one in its low bits | Missed plane | 37.2 to 33.0 | 26.4 to 21.3 |
| z: whole groups have their own loop; no factor of 1; the first pass skips the zeros | Making misses | 982 to 854 | 790 to 711 |
| The same, and planes that hit are listed once a call, not asked for in every group | Adding answers | 1009 to 787 | 748 to 595 |
| The same two | Both exact z transforms | 2819 to 1851 | 1879 to 1551 |
| TV: units and prefetches once a piece, the divergence in integers | Narrow TV | 1498 to 1410 | 1192 to 1145 |
| Each port has its own loop, and squares are summed by halves | Answering a piece, in ns | | 120 to 108 |
| Gridding holds 42 rows of the fine grid, not all 2,048 | Backprojecting a plane of 600² | 21.6 to 16.0 | 17.6 to 13.2 |
| A frame's rows go through the native FFT, not NumPy's | A frame's spectrum | | 9.2 to 5.7 |
| clang is told to unroll whole loops, not by 16 | Missed plane, built by clang | 58 to 30 | 38 to 20 |

The planes gained more on 32 cores than on one. We believe that is because a tile is whole cache lines in a row, and the panels beside it are half as large.

Four more changes are for many threads in one process.

| Change | Step | ms |
|---|---|---|
| The held inputs' planes lie 320 bytes more than whole pages apart | Making misses, 4 threads | 255 to 193, while the other steps fell by 5 to 11% |
| Threads draw the z transforms' groups from a native counter, in place of six tasks each | Adding answers at 512²×128, 32 threads | 23 to 7, with the z changes above |
| TV cuts rows too, so that tiles stay 32 slices deep | TV, 32 threads | Narrow 91 and 93 to 88 and 82, wide 127 to 101, with the next change |
| Steps are compared in batches | On the one thread that does it | 19 to 7 |

## All together

Seconds on the 32 cores, old and new in turn. The job is `simulate --size 1024` on 8 nodes, with 67% hits before and after. The last column is how long
the host kept the cores waiting during each run, which explains most of the spread.

| | Before | After | Ratio | Cores' wait |
|---|---|---|---|---|
| Mean cached iteration, against 3bf9bc0 | 0.366 | 0.244 | 1.50 | 137, 103 |
| The same | 0.331 | 0.291 | 1.14 | 125, 239 |
| The same against f46f26b, which has the old loops; with the last four changes | 0.606 | 0.377 | 1.60 | 762, 340 |
| The same | 0.266 | 0.268 | 0.99 | 1, 87 |
| Mean exact iteration, against 3bf9bc0 | 0.803 | 0.588 | 1.36 | 94, 21 |
| Backprojection and kernels, in those five | 1.6 to 4.2 | 0.9 to 1.4 | | |
| `python -m benchmarks.iteration 2048`, one node | 2.49 | 1.98 | 1.26 | 55, 1 |
| The same at 1024, twice | 0.411, 0.379 | 0.408, 0.354 | 1.01, 1.07 | |
| The same at 512 | 0.126 | 0.086 | 1.47 | |

**The aim of 1.5 times is not shown.** The gain is about 1.25, as on one core. What stops it on 32 cores is memory again. By count TV moves 18 bytes a voxel,
which in the best run was 87 GB/s, and exact planes move 80 GB/s. Missed planes reach 55 GB/s, and the z transforms about 45.

The one-node figures include a measure of contrast that one thread took in every step, inside "forward". It took about 180 ms at 1024 on the Xeon, and it is
probably why making misses took three times as long on one node as on eight. The rule for hits has since stopped using it, and we have not timed 32 cores without it.

## What did not help

| Idea | Result |
|---|---|
| A twiddled pass of 16 | At 2048, planes took 5% longer with AVX-512 and 16 to 20% with AVX2 than in passes of 4 and 8. Only the innermost pass has 16 |
| `-fno-signed-zeros`, so that the padding's zeros fold away | 0 to 9% slower |
| `-fschedule-insns -fsched-pressure`, against spills with 16 registers | 6% faster in one run, 4% slower in the next |
| Spreading prefetches more evenly over the butterflies, or over TV's loops | Within 4% either way. Without any, planes take 1.45 times as long and z transforms 1.7 |
| Locating 16 samples at once for gridding | Within 8% either way: the patch's loads and stores set the pace |
| Keys folded in 64-byte vectors | 15% of the keys' time, which is 2% of TV's, and 12% slower with AVX2 |
| A simpler packing of codes | Not built. Every width from 3 to 16 bits costs about the same; a piece waits for its two maxima, divisions and checksums |
| Half floats in the work array | Not built. By count their error is seven times that of 16-bit integers, and no end carries that error forward |
