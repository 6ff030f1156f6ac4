---
summary: One engine decides, and a backend, a team and a band store do the work, in a worker and in `nearhit.solve` alike
status: stands
release: 0.4.0
---
# Taking the solver out of the job

## The problem

The solver needed a job's specification, a mesh and a list of members. Sixteen files shared one mutable `Workspace`. The loop around the step was
written three times: in the worker, in `lamino/solver/serial.py` and in a benchmark. One class both chose the hits and handled the CPU's codes and ports, so
a GPU would have needed its own copy of the choices.

## Where to cut

The first three were weighed and not built.

| Seam | Verdict |
|---|---|
| An array library under the same code | No. The codec, the keys and the transforms are fused by C callbacks for each line |
| One plane's convolution | No. By its bytes, a plane takes about 13 times as long to reach a GPU and return as to be convolved there |
| Separate calls for descent, TV, keys and the z transform | No. An offloaded step does all four while a band is in memory. Apart, each would read the state again |
| **`convolve(plan)`, `step(early plan)` and `measure()` over all of a node's rows** | Chosen. Bands, streams and stacks are the backend's business |

The store is given to the backend and not to the engine, which touches no large array. A team of one is `Alone` with a `LocalExchange`, since a
mesh of one starts two threads with sockets, and maps shared memory.

To test the seam, `tests/engine/test_other_backend.py` has a second backend of 70 lines of NumPy, whose hits leave results in place. The unchanged engine
takes it to within 0.1% of the CPU's volume, or 0.5% with hits. It does not cover widening, restarts or several nodes.

## Did anything change?

`python -m benchmarks.same_volumes`, against 3bf9bc0. Exact volumes had the same bits in all 16 cases: one and three nodes, shared memory and sockets, offloaded,
wide, refilled, offset, seven views, gaps, stripes and a filtered backprojection. Cached runs differ anyway, since the keys' seed follows the output's path.
Their hits were from 1.5 points lower to 2.5 higher, and their drift within 0.012 points.

Seconds for `recon` at 512²×128 on 32 cores, with the two versions in turn:

| Job | 3bf9bc0 | Engine |
|---|---|---|
| Cached | 10.2, 9.0, 8.8 | 9.9, 8.8, 8.4 |
| Exact | 10.6, 10.8, 10.6 | 11.3, 10.6, 10.3 |
| Cached over sockets | 11.7, 11.4, 12.0 | 12.2, 11.2, 11.0 |
| Exact over sockets | 22.1, 20.2, 20.2 | 20.1, 19.7, 19.2 |
| Four nodes of 300 MiB, 20 iterations | 22.1, 23.1, 24.0 | 22.0, 23.4, 22.7 |

## Starting from a volume

Step 0 then has an input, and is treated like the first step after a resume. Restarts go back to the start. The state is wide, since nothing
encodes floats as a narrow one. Over five scans of 128 pixels, six starts (solved, blurred, zero, mirrored, 100 times too large, noise) and 10 or 80 iterations,
drift was at most 0.28%. From a solved or blurred volume, hits were as from zero.

At first ten of those 60 exact solves measured their step for nothing. The check for a step that turns back took the first volume for the first step,
which holds only from zero. It now subtracts the start.

## One process on many cores

A wrong guess: that `solve` would beat the job, having no workers to start and no checks. At 128 pixels it does, 1.0 s against 3.1. At 512 on 32 cores
it took 9.5 to 10.3 s, the same without the cache, and as long as the whole job. A profile on four cores showed why: the calling thread works alone for 4.5 s,
of which 2.6 go to the contrast's sums. A job shares that among eight processes. With 32 threads it also hands out 39,000 tasks, and TV has only one tile for every 8 slices.

## What stays outside

- The coarse solve of `lamino/solver/coarse.py` has another operator, in real space on uneven cells, with a step for each voxel and no TV. Nothing of it is a plane, so it shares only the momentum.
  We looked again at putting it on the engine, and built nothing. Its loop is four lines. As a backend it would need planes, keys and a TV weight that it doesn't have,
  and the engine's one step size would replace SIRT's scaling, which moves every wide sample's margin. The coarse solve of a region has the engine's operator, and does run on it.
- The geometry's refit (`checks/geometry/refit.py`) is conjugate gradients on a few layers, stopped by held-out views. It has no TV, floor or momentum to share.
- The tilt check needs a backprojection and no solve. It uses `lamino/operators/whole.py`, which is what is left of the serial driver.
- `reconstruct` writes its arrays to a temporary file. Workers must read the scan again after a failure, and a file brings screening, identity and relaying unchanged.
