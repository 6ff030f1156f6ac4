---
summary: The public projector runs the solver's operators at the shortest periods that keep copies off the detector
status: stands
release: 0.4.0
---
# The public projector

## The problem

Users want line integrals on their real detector, and the true adjoint. The solver's operator gives neither. It works on a padded detector,
weighs the misfit, and [lets the shadow's rim fold over](fewer-planes.md) to save planes. The aim was also half the time of the same pair on FINUFFT.

## The design

It keeps the solver's three steps: along z, each plane to its lines, and lines to frames. So there is no second native operator.

**The shortest periods without copies.** A Fourier projector repeats its shadow. With a shadow that reaches `s` from its centre and a detector that reaches `d`,
no copy lands on the detector if the period is `s + min(s, d)`. That is up to half of the `2 s` that would keep the copies from each other.
The period along the rows sets the number of planes, and that along the columns the samples in each. `s` includes the volume's corners, since users' solvers put values there.

**Planes and spectra share memory.** A plane is wholly on the fine grid before its first sample is written, and the reverse. So each spectrum takes its plane's place.
At 512²×128 that is 435 MB in place of 792.

## Speed

On four cores a third of a pair's time went between lines and frames, and each call started threads whose scratch was new. Three changes keep the results' bits:

| Change | By itself, roughly, on a busy Xeon |
|---|---|
| `to_spectra` and `from_spectra` work in kept scratch, on batches that fit a core's cache | At 128, `to_spectra` went from about 21 to 13 ms a call. At 512, `from_spectra` went from 1.8 times its time to the same |
| Lines are written where the plane was | Spares a pass of 0.26 ms beside a plane's 12 ms at 512 |
| A process's projectors share one pool and one working array, which outlast the call | System time went from about 50 to 20 ms a core and call at 512 |

`python -m benchmarks.projector 128 512 1024 --repeats 1`, three runs of each in turn on 32 cores of an AMD EPYC machine, in seconds for a pair:

| Size | Before | After | FINUFFT, all six runs |
|---|---|---|---|
| 128 | 0.112 to 0.121 | 0.069 to 0.081 | 0.141 to 0.163 |
| 512 | 1.60 to 1.87 | 1.53 to 1.66 | 1.15 to 1.30 |
| 1024 | 5.62 to 5.98 | 5.13 to 5.65 | 4.88 to 5.45 |

**The aim is missed.** The pair is 1.9 times as fast as FINUFFT's at 128, 0.7 times at 512 and 0.9 times at 1024. Only the gain at 128 is clear of the noise.
On four cores of the Xeon the ratio at 512 was 1.4 to 2, so the pair scales worse than FINUFFT's.

Two guesses were wrong. No large step holds the interpreter's lock. SciPy's FFT gives the same bits as NumPy's in about the same time.
A third is untested: the grid is twice as fine as the plane, against FINUFFT's 1.25 times, so 32 threads have 2.6 times as much to keep in the shared caches.
A coarser grid would cost accuracy or taps.

## A band of the grid, and native rows

[Gridding now holds only a band](../iteration/fewer-instructions.md), and frames' rows go through the native FFT. Two pairs each, on the same kind of machine:

| Size | Ours | FINUFFT |
|---|---|---|
| 128 | 0.060 to 0.075 | 0.160 to 0.213 |
| 512 | 1.40 to 1.41 | 1.17 to 1.49 |
| 1024 | 2.96 to 3.01 | 4.96 to 5.26 |

The aim is met at 128 only. At 512 the pair has an eighth of the work of 1024 and takes half the time, so something other than arithmetic holds 32 threads up there.
We did not find it. Each task's fresh padded frames are the first suspect.

## Bound threads, and fewer calls

That guess was wrong. Timing each stage showed that those of many Python tasks took as long on 32 cores as on four. Milliseconds at 512²×128 on the 32 cores:

| After | Checking the input | Planes to lines, and back | Lines to frames, and back | The pair |
|---|---|---|---|---|
| No change | 56 | 820 | 370 | 1,300 |
| Frames in kept scratch; planes aligned, and skewed for the cache | 55 | 790 | 365 | 1,260 |
| Each thread bound to a core | 58 | 270 | 320 | 675 |
| Fewer calls that give up the interpreter's lock | 10 | 130 | 105 | 273 |

The kernel left unbound threads on a few cores, as it had [the solver's](../iteration/bytes-in-memory.md). What then remained was about 45 µs for each NumPy or native call, whichever thread made it.
We take that for the cost of waking a virtual core to hand the lock over. So the input is checked by one sum a thread, the lines' tables are kept, a task takes several views
through each transform at once, and the caller waits for the last task first.

The rival's threads are now bound too, which took it from 1.2 s to 0.85 at 512. **The aim is met:** the pair is about 4, 2.8 and 2.3 times as fast as FINUFFT's at 128, 512 and 1024.
