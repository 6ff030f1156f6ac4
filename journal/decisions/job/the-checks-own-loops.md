---
summary: Screening's pass and the small solves are native, in place of overlapping them with other work
status: stands
release: 0.4.0
---

# The time before the first iteration

## The problem

A job of 384²×64 had grown from 3.4 s to 7, and a detector gap of 2% doubled one of 512. The checks' decisions
were not to change. Profiles of `simulate`'s scans showed three loops, none of which gained much from more cores.

| Loop | Why it was slow |
|---|---|
| Screening's line sums | Dozens of short NumPy calls a frame, so threads queued for the interpreter's lock |
| The examination's two last solves | One after the other, on one thread of the leader, after importing SciPy and building sparse matrices |
| The coarse solve of a margin, a beam or a gap | Every node makes it. Its sum along the rays was a dense product with a matrix that is nearly all zeros |

## Each change by itself

Core time on a busy machine, from single runs:

| Change | Before | After | The result differs by |
|---|---|---|---|
| Line sums in one native pass, 1024 | 3.5 s | 0.75 s | Rounding |
| The examination's solves without a matrix, 16 layers in a vector: 384, 1024 | 1.54 s, 2.21 s | 0.23 s, 0.52 s | 4e-7 |
| The coarse projector by diagonals: a gap at 512 | 14.8 s | 4.5 s | 4e-7 |
| The same for a wide sample and its beam | 1.6 s | 0.55 s | 1e-5 |
| The same at 60°, and untilted | 1.7 s, 2.0 s | 1.0 s, 1.0 s | 4e-7 |

These were not timed by themselves. The figure is the work that they shorten or share out:

- The two last solves go to two nodes in one round (0.1 to 0.25 s).
- The outages' hints are found on all cores (0.2 s).
- A large scan is screened while a new cluster starts, since that can have no stored job (a wait of 0.5 s).
- A gap is bridged from a list of its rim, and not of all good pixels (4 s of threads' time at 512).

## Whole jobs

Seconds on 32 cores of an AMD EPYC, with the two commits in turn. Only in the last round did the host leave the cores alone.

| | 3bf9bc0 | 2c9f517 |
|---|---|---|
| 384²×64 | 10.5, 7.7, 6.6 | 7.7, 4.5, 3.7 |
| Its screening | 2.7, 1.8, 1.8 | 0.5, 0.4, 0.3 |
| Its examination | 2.3, 1.4, 1.4 | 0.9, 0.7, 0.6 |
| Screening at 1024 | 5.5, 5.2, 4.8 | 0.8, 0.9, 0.7 |
| 512²×128 | 11.0, 10.0, 9.1 | 10.6, 7.0, 5.6 |
| The same with a 2% gap | 22.8, 23.1, 20.2 | 16.1, 16.5, 14.1 |
| The gap's coarse solve | 8.1, 8.3, 7.7 | 5.9, 5.9, 5.4 |

The totals include faster iterations. **A gap still more than doubles the job.** Its coarse solve gained 1.4 times here, against 3.3
on the Xeon with AVX-512 on which it was written. The cause is not known. One suspect is the code that GCC makes of `_coarse.c`'s
vectors of 16 floats, if that processor has only AVX2.

## The decisions

The old and the new loops ran side by side. The examination gave the same verdict in 210 of 210 runs: 70 fresh
varied scans with the right geometry, a tilt 2° off, and two thirds of the slab, of which 93 stopped. Screening gave the
same mends or refusal in 156 of 156 runs of `benchmarks.screening faults`.

One thing did change. A few float sums repeat by chance in any scan, and each makes screening read two frames again.
Other rounding gave four such pairs in place of one, in a test that counts the frames read. Ignoring chance repeats would
thin the search for frozen blocks, so they are still looked at. But the frames for the test of noise are now read
only if a pair shares a tile, and the pass keeps the last frame.

## A second round

New checks had grown these stages again. Core seconds on one Xeon core, for chips of 512 columns and of 2048 columns in 240 views:

| Change | 512 | 2048 |
|---|---|---|
| The fringes' cosine transform is a product of matrices, so that no job imports SciPy | 0.12 | 0.12 |
| The search for spots is skipped if no pixel could outshine its frame | 0.12 | under 0.05 |
| A suspect block is followed in its own rows. A chip's wire had sent all pixels through a second pass | none there | up to 0.28, in proportion to the views |

The hints' windows are summed by doubling, counts are averaged as integers, and the guards' halves run side by side; these were not timed alone.
On three busy cores, in two runs each, screening and survey of the smaller scan went from 0.74 and 0.88 s to 0.49 and 0.55, and its examination from 0.60 and 0.68 to 0.54. The larger one's went from 2.1 s to 1.9.

## Not built

| Option | Why not |
|---|---|
| Examining while the scan is read | Reading needs the axis. [Guessing it](solving-on-a-guess.md) was retired, and the examination now takes under a second |
| Searching for outages beside the judging of the beam | At most 0.3 s, and only for scans that need no mend |
| Collecting garbage less often in the command | It saved 0.09 s of 0.66 s of imports. But a cycle that holds frames would wait thirty times as long. The launcher does import with the collector off |
| Sharing the gap's solve among the nodes | It needs a sum of 1 MB in each of 60 steps, and the fill would depend on the number of nodes |
| Shorter rough solves behind a gap | Their 40 iterations, beside the job's 80, take 1.6 s of the 8.5 s that a gap still costs. Fewer would change the volume, and we did not measure by how much |
