---
summary: Our own FFT and gridding for the planes
status: stands
release: 0.1.0
---

# A native FFT for the planes

## The problem

The first version convolved with SciPy and built kernels and backprojections with FINUFFT. The
convolution was most of an exact iteration. Set-up cost as much as 6 exact iterations, which is a
large part of a job once hits skip most planes. Importing both libraries took a quarter of a second
in every worker, and single-precision FINUFFT refuses the accuracy that we need at large sizes.

## Options

`python experiments/solver/plane_libraries.py`, in ms for each plane on one core of a shared Zen 4 machine;
repeated runs differed by up to twofold. Every library transforms in place, skips the empty columns and
has padded rows.

| Convolution | 512² | 1024² | Licence |
|---|---|---|---|
| NumPy | 53.0 | 190 | BSD |
| SciPy | 16.6 | 63 | BSD |
| MKL | 16.1 | 56 | proprietary |
| ducc0 | 15.4 | 55 | GPL |
| FFTW, measured plans | 11.3 | 57 | GPL |
| Native, 4 lanes (any processor) | 7.7 | 30 | |
| Native, AVX2 | 4.2 | 18 | |
| **Native, AVX-512** | **3.1** | **12 to 19** | |

| Set-up | Backproject, 512² | Kernel, 512² | Backproject, 1024² | Kernel, 1024² |
|---|---|---|---|---|
| FINUFFT, upsampled 2 (error 3e-5) | 80 | 283 | 323 | 1,212 |
| FINUFFT, upsampled 1.25 (error 2e-4) | 22 | 84 | 107 | 266 |
| Native, angles with no symmetry | 10 | 26 | 38 | 105 |
| **Native, equal steps from 0** | **10** | **9** | **42** | **40** |

We would rather have used a library, but the best is about three times slower. They are not slow at
FFTs; a convolution lets us leave out what they must do:

- Frequencies stay in digit-reversed order, and the kernel is stored in that order.
- Real and imaginary parts are separate, and each vector lane is another column: no shuffles.
- A transform padded to `2m` is two of length `m`, so the zeros are never touched.
- The last forward pass, the product and the first inverse pass happen in registers.

Gridding on a twice finer grid is half of the same transform, so set-up needed only a spreading loop.

## Kernel memory

A kernel's spectrum is real, `16 n²` bytes. Angles in opposite pairs halve that, and angles that
mirror about 0 halve it again, along with the time to make it. Untilted, one kernel is computed for
all planes.

| Volume, at 20° | Planes | No symmetry | Both |
|---|---|---|---|
| 1024²×256 | 271 | 4.5 GB | 1.2 GB |
| 2560²×600 | 658 | 69 GB | 17 GB |
| 2048³ | 1,263 | 85 GB | 21 GB |

So even the worst case is 1.3 GB on each of 64 nodes. Symmetry must hold to 0.002 pixels at the edge
of the grid. Angles read from an encoder usually miss that, and get the large kernel.

## Wrong guesses

- From instruction counts we expected 2 ms for 512². A pass alone does run at 2.4 ns for a vector of
  16 values, as counted; the rest is waiting for the second- and third-level caches.
- Spreading first took 25 ms, not the expected 4: patches straddled cache lines, and each line of
  samples crossed the whole grid. Aligned patches, and going round the grid ring by ring, halved it.
- Vectors of 64 bytes in a function cloned for AVX2 would have been one source and one module. We
  build the same source three times with 4, 8 and 16 lanes instead, so each has its own registers'
  width, and the tests run every width that the machine can.
