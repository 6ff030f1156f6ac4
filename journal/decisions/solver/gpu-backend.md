---
summary: A GPU's backend shares the host's side with the CPU's, pages what it has no room for, and is tested through a stand-in for CuPy
status: stands
release: 0.4.0
---
# A backend for GPUs, built without one

**Nothing here ran on a GPU.** Every request for one failed. All figures are counts, or come from the real kernels run on a CPU.

## The problem

The users compute on GPUs. An exact iteration of 2048²×512 moves about 320 GB, which is 75 ms at an H200's copy rate. A prototype had eight kernels for one card,
a sample that fits, a tilt and a grid that is a multiple of 16. The product needs every geometry, several cards, cards that are too small, saves and recovery.

## Where the backend ends

The set-up, saves, previews, misfit and output all called `CpuBackend`. Most of that work reads or writes files, so it stays on the host whatever iterates.

| Option | Verdict |
|---|---|
| A wider protocol, with the set-up written again for the card | Not built. It would copy gaps, stripes, margins, refills and both routes of the spectra |
| **One `HostBackend`, with hooks for the heavy steps** | Chosen. The host's arrays are the meeting place, so saves keep their format |

What is heavy was measured for 2048²×512, in core-seconds on a busy machine: backprojection 72, kernels 69, spectra 28, the misfit 27, the z transform 10.
The first four moved to the card. The price is that frames, spectra and planes cross the bus, about 70 GB in all.

## Two routes for the planes

On one card a hit leaves its result in place, so nothing is rounded. The prototype needed no memory for that. But answers now lead, and a lead needs the
last result without its lead, which is a second array of planes: 97 GiB in place of 77. It also gives the planner each answer's true norm.
An exact plane moves 11.5 times its size. Counted in bytes at 2048²×512, the cache gains:

| The last result is kept | A miss moves | At 67% hits | At 45% | It breaks even at |
|---|---|---|---|---|
| Not at all, without leads | 11.5 | 1.7 | 1.36 | 4% |
| By a pass of its own | 15.5 | 1.5 | 1.17 | 29% |
| **By the convolution's last pass** | 13.5 | 1.6 | 1.26 | 18% |

The planner takes 3 ms. So plans are made an iteration early, as over sockets, and the card begins them before the host waits for the step's sums.

With several cards, planes go through the host's stacks and the team's exchange, which keeps the detection of failures. The card makes and reads the CPU's
own codes, bit for bit, so rounding spares the bus too. Copying between cards directly would be far faster within a machine. It was not built, since no part
of it could have been tested.

On 24 scans of 96 pixels from 12 families, one card's hits were within -2 to +5 points of the CPU's, and two cards' within -3 to +4. Most had 30 to 50%.
Against the CPU's exact volume, the worst drift was 0.03%, or 0.24% over the sample, and contrast changed by at most 1.6%.
The two with dense markers had 3 and 4%, which is under the break-even. No rule sends such scans to the exact solve, since only times can set one.

## A card that is too small

The prototype's state was a ring of rows, which TV moved along. That can't be paged. Here each band is an array of its own, with three rows of margin
that TV works out again. So one loop serves resident bands, bands on the host or its disk, and neighbouring nodes, and the bits are the same in each case.
Bands on the host's disk are read by all threads through the pager, without the pipeline's reading ahead. Halos are 34 bytes a voxel of a row, where the CPU sends 8.

Arrays get room in the order of how often a byte would cross the bus. Estimated GB over the bus in an iteration, for each card of 139 GiB:

| Grid | Cards | Exact | Cached |
|---|---|---|---|
| 2048²×512 | 1 | 0 | 0 |
| 2048²×512 | 4 | 18 | 2 |
| 2560²×600 | 1 | 3 | 29 |
| 3200²×600 | 1 | 149 | 201 |
| 3200²×600 | 2 | 138 | 66 |
| 3200²×600 | 4 | 69 | 9 |

I had expected hits to help wherever they could be had. But entries push the state off the card, and the bus then sets the pace. So a job is solved exactly
where this estimate favours that. The first two rows are why a private cluster uses one card unless it is asked for more.

## Smaller choices

- **Gridding adds 64-bit integers.** Atomic additions of floats come in any order, and `--no-cache` must repeat its bits.
- **Checksums ride on the passes.** Each kernel sums what it reads of an entry and what it writes. A pass only to verify would take a tenth of an iteration.
  So damage shows after the step, and costs a return to the last save.
- **Any depth.** A period that is no FFT length takes a chirp-z transform in the same kernel.
- **One thread makes all of cuFFT's calls.** CuPy's source showed that it keeps a plan and its work area for each thread: 2 GB for 16 threads at 2048².
- **A preview waits for the card once a band.** Once a row, each of up to 512 rows would have waited for a whole iteration's queue.
- **A CUDA error ends the worker.** At first that was all. The cause was then lost with the process, and a card that always failed was still being
  retried after 120 s. The error now goes into the registry, and the third without a save stops the job.

## How it is tested

A second class beside the CuPy one would have left the CuPy calls untested. So the tests replace the `cupy` module itself, and only `cuda.h` differs.
The stand-in's arrays can't be read by NumPy. It checks argument types, alignment, bounds, barriers, streams and forks.
Each call was held against CuPy's source. Only the refusal for a missing driver has run on the real library.

| Check | Result |
|---|---|
| 256²×64 through the command, 80 iterations with `--no-cache`, against the CPU | 8.5e-5 apart |
| Five steps on 60 random geometries and amounts of memory, against the CPU | All within 1e-4 |
| Each of the ten barriers removed in turn | Caught all ten times |
| Eight of the fault scenarios in `tests/faults`, with their commands changed to `--device cuda` | No promise broken |
| NVRTC, for sm_90 at 2048²×512 | No register spills |

It can't show speed, a mistake that I made in both `card.py` and the stand-in, or fragments in CuPy's pool. Block shapes are untuned.
That is why each worker also compares a small solve, and the kernels at the job's size, with the CPU.
