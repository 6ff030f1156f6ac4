---
summary: Count bytes, not arithmetic
status: stands
release: 0.1.0
replaced: Its 16-bit route, by [one-path](one-path.md)
---

# An iteration costs its bytes

## The problem

One core convolves a 1024² plane in 8 ms. With 32 busy, each took over 50. Every phase of the
1024²×256 job moved about as many bytes a second as a loop that only adds 1 to an array, 90 GB/s of
reads and writes together. So arithmetic was not worth tuning, and we counted bytes.

Figures are milliseconds for 8 processes of 4 threads on an idle 32-core AMD EPYC virtual machine, at
1024²×256. Each is the median of three runs.

## What we kept

| Change | Before | After |
|---|---|---|
| Convolving 90 planes: the work array is filled and drained through a few panels that stay in the cache | 159 | 119 |
| The forward z transform stores past the cache, all planes | 68 | 47 |
| The same, a third of the planes | 36 | 33 |
| TV and keys: lines are folded while TV has them | 91 + 15 | 94 |

An ordinary store first reads the line that it overwrites. By count the convolution read 68 bytes a
pixel and wrote 56; it now reads 44 and writes 40. With only four threads busy it is up to 6%
slower, so planes under 384 pixels wide keep the old way.

Keys are the cache's and TV is the solver's, and neither may import the other. So TV calls a native
function that it is handed in a capsule. Calling Python instead would take about a thousand calls a
node and iteration, each under the interpreter's lock.

Offloaded state is now read and written once an iteration, since TV follows the gradient step one row
behind in the same window.

The whole cached job took 40.1, 37.3 and 37.4 s, against 48.0, 41.5 and 40.4 s at commit 6e24116, run
alternately. That is 1.11 times as fast; we had aimed for 1.4. Planes fell from 13.1 to 10.3 s, the
cache from 4.3 to 2.9 and the forward transform from 2.9 to 2.3. The gradient step and TV rose by half
a second each. Keys explain part of that; a third save may explain the rest.

## What did not help

| Idea | Result |
|---|---|
| Two near panels, or one, in place of four | 121 and 140 against 119 |
| Huge pages for the planes; planes stored row by row | The gradient step took 81 and 80 against 81 |
| TV tiles 16 or 64 slices deep | 96 and 101 against 91 |
| Some nodes in the gradient step while others are in TV (`experiments/iteration/staggered_bands.py`, there on private planes) | 166 to 176 against 156. We had guessed that reads and writes had separate limits |
| Skipping zeros, or stores that change nothing | From iteration 20 on, at most 1% of cache lines are unchanged, at 256²×64 |
| The data term held as planes | Counted: planes are 8.5 bytes a voxel, so a third of them cost nearly the 4 saved, and an exact solve would read more |

## Misses and entries in 16 bits

We meant to round only the entries. But the largest traffic is the convolution's work array, and a
result that will be rounded needs no more than 16 bits there either. So the forward transform writes
rounded planes, the convolution keeps them so, and the gradient step reads them. By count a miss moves
44 bytes a pixel in place of 84. The unit hides in the words' lowest bits, so a block is one cache line
and can be stored past the cache, which the 66-byte blocks of near misses can't.

The cached 1024²×256 job took 35.8 s rounded and 38.5 s whole, one run each: planes 8.7 against 10.7,
the gradient step 5.5 against 6.6. That is half of what the count promised. At 512²×128 it gained nothing.
This gain needs no reuse, but `--no-cache` must be exact, so it can't have it.

The noise is a little over twice that of [entries on disk](../offloading/entries-on-disk.md), so the guard is three
times as strict. Drift in the sample with no guard (`python -m experiments.iteration.sixteen_bits`; the limit is 2%):

| Scan and solve | Least `share_of_cap` | Whole | Rounded | Allowed |
|---|---|---|---|---|
| Faint tissue, plain, no TV | 0.016 | 0 | **6.5%** | no |
| Faint tissue, plain, TV 1 | 0.004 | 0 | **2.3%** | no |
| Faint tissue, plain, TV 0.3, 300 iterations | 0.034 | 0.08% | 1.1% | no |
| Chip, 300 iterations | 1 | 0.02% | 0.02% | yes |

Eight further cases, run after the guard was set, changed by at most 0.7 points. That was tissue at the
guard's limit, plain, with TV 0.3 and 1,000 iterations.

Our first layout left each rounded row where its real parts had been. Checks then got *slower* than on
whole planes, 4.8 s against 4.1. We blamed reading ahead into the gaps, and sealing that took the
interpreter's lock three times a plane, and mended both.

## Fusing gains nothing

`python experiments/iteration/fused_step.py` on the idle 32 cores: milliseconds to check all planes and take both
steps at 1024²×256. One run, of five steps each; differences under about 15 mean little.

| | 32 bits | 16 bits | 16 bits, in tiles of 128 columns |
|---|---|---|---|
| Three passes | 230 | **194** | 201 |
| Each row checked just before its gradient step | 215 | 206 | |
| TV one row behind the gradient step | | 277 | 194 |
| Both | 301 | 256 | 201 |
| No data term | | 171 | |

We had counted 2 s for each of the two fusions. Whole rows make TV's wavefront 6 MB, so it too goes
through memory. Narrow tiles fit the cache, and still only draw level, although they skip the rims in x
that real ones would need. Checking late also stands for sealing late, as each row is read once for
both. It would need a step that can be undone, and in 16 bits there is little left to save.

Holding results less the data term would gain at most the last row's 23 ms, which leaves the term out
altogether. By count, misses would spend three quarters of that on reading the term's planes, which
would also add 8.5 bytes a voxel to memory. We stopped there.

## Not everything is bytes: waking threads

At 512²×128 every phase took about 5 ms more than its bytes could explain, and the job had become slower
than in 0.1.0. We blamed late halo rows and small tasks. But with four cores the delay was absent, and
it went when threads could not move. So we believe that this kernel wakes two threads on one core.

| Cached, seconds, one run each | 512²×128 | 1024²×256, 30 iterations, set-up aside |
|---|---|---|
| Threads free | 10.8 | 15.7 |
| The same, with planes going to the first free thread, few tasks and no late rows | 9.5 | |
| Each worker on four cores | 8.5 | 14.4, with planes as below |
| Each thread on one core | 7.1 | 14.5 |
| **The same, with planes going to the first free thread** | 7.2 | |
| The same, with few tasks and no late rows | 7.5 | 14.6 |

Dealing planes as threads come free took 5% off their phase at both sizes. Threads are bound only when
a large job has been given every core, since otherwise they could do better by moving.

Huge pages did nothing for the gradient step, but we had not looked at making and freeing the memory.
A gigabyte of small shared pages takes 1.0 s to touch, 0.2 s for each further worker to map and 0.55 s to
free. In huge pages all that takes 0.13 s.

## Not built

- **Sealing by the thread that convolves.** It writes a plane in columns, past the cache, and
  checksums are by row, so it would have to read the plane again too.
- **Fewer barriers.** An iteration has five, in shared memory. Each follows work that all nodes need.
