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
| Some nodes in the gradient step while others are in TV (`experiments/staggered_bands.py`, there on private planes) | 166 to 176 against 156. We had guessed that reads and writes had separate limits |
| Skipping zeros, or stores that change nothing | From iteration 20 on, at most 1% of cache lines are unchanged, at 256²×64 |
| The data term held as planes | Counted: planes are 8.5 bytes a voxel, so a third of them cost nearly the 4 saved, and an exact solve would read more |

## Not built

These are counts, not measurements.

- **All cores on one plane.** Its 16 MB work array would stay in a shared cache, which might save 6 s.
  It needs barriers between processes every 0.2 ms, which fail badly on a busy machine, and it helps
  only where one plane just fits that cache.
- **The gradient step and TV fused in tiles of whole columns**: 8 of their 52 bytes a voxel, about 2 s.
- **Verifying hits while the gradient step reads them**: about 2 s, but a step that fails must be undone.
