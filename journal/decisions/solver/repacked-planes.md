---
summary: A solve convolves nz + 1 planes, made by transforming the detector's planes' lags along z
status: stands
release: 0.6.0
---

# Repacked planes

## The problem

Every cost of an iteration but TV's is proportional to its planes. [Their period](fewer-planes.md) holds the sample's shadow, `nz + 0.85 n tan(tilt)` slices, so a thin
slab has far more planes than slices. A model's prototype showed that they aren't needed. The normal operator is a convolution along z with lags under `nz`, so any period from
`2 nz - 1` on holds it exactly. The prototype mixed whole kernels by a matrix, in one process, for paired angles only.

| Volume, tilt | The detector's planes | Repacked |
|---|---|---|
| 1024²×256, 20° | 271 | 257 |
| 2048²×512, 20° | 542 | 513 |
| 2048²×256, 20° | 421 | 257 |
| 2048²×128, 30° | 499 | 129 |
| 2048³, 20° | 1,263 | They stay |

## Options

| How to get the new kernels | Verdict |
|---|---|
| Grid each directly, with no exchange | Not built. A cut in z spreads a plane over all the detector's row frequencies, so each would cost as much as all the old ones |
| Mix the kernels | Not built. Their layout follows each machine's vectors, a GPU's has another size, and angles without pairs need the gain at -k too |
| Mix the lags by a matrix | Not built: 2.3 Tflop at 2048²×512, and BLAS gives other bits on other rows |
| **Mix the lags by two transforms along z** | Kept. A quadrant of lags has a plane's shape, so the stacks, the exchange and the disk's bands serve unchanged, and any team gets the same bits |

The old planes then need no FFT to a kernel, and no kernel is kept for them. On white noise the operator differs from the unrepacked one by under 1e-6, for all four symmetries of the angles, with and without blur.
The data term, the refills, the levels and the misfit keep the detector's planes. So do offset scans, whose operator is no convolution.

**What it costs.** No node can make a kernel alone any more. Real lags cross the links twice at 4 bytes a pixel, in every epoch: by count 17 GB for the 2048²×512 slab, where
5% fewer planes spare 25 of 505 GB. Between machines, kernels are no longer made while the spectra travel. We repack wherever it gives fewer planes, since the choice must not depend on the team.

## The lag that no two slices have

At a period of `2 nz`, the lags `nz` and `-nz` share a place. Any value there gives the same sum, but other planes, and planes that rest see the difference.
We first took the value of `-nz`. Without paired angles that is not symmetric, and a GPU, whose quadrants run the other way, had other planes than the CPU:
their cached steps differed by 1e-3. It now holds the mean of both.

## Hits

The prototype's hits cost 1.5 to 2 times the error on repacked planes. Medians over 12 bead plates of 128²×24, as local change in millionths, and hits:

| | Rounded | Whole | Hits |
|---|---|---|---|
| 31 planes | 7.3 | 7.4 | 15% |
| 25 planes | 7.4 | 7.3 | 15% |
| 25 planes, of which a third never rest, in place of a quarter | **6.0** | **6.4** | 14% |
| The same, with 42% | 6.3 | 6.3 | 12% |

One plate went from 10 to 23 and stayed there. We took the third, which matters only under 30 slices.

## A thin slab, from file to volume

`simulate --size 2048 --slices 128 --lamino-angle 30 --angles 1500 --seed 77`, with default settings on 8 nodes of one 32-core AMD EPYC (Zen 3). One run each, so not a careful comparison.
The new version also has [the incremental route](../iteration/incremental-gradient.md) and [the new convolution](../iteration/the-convolution.md). The volumes are 0.002% apart.

| Seconds | 0.5.0, with 21% hits of 499 planes | 129 planes |
|---|---|---|
| Convolving | 179 | 41 |
| To planes and back | 72 | 11 |
| TV, and waiting in the sums | 18 | 22 |
| Screening and examining | 5 | 6 |
| Reading | 7.3 | 9.9 |
| Backprojection | 8.5 | 7.9 |
| Kernels | 4.9 | 4.1 |
| Levels and misfit | 2.3 | 3.5 |
| **All** | **302** | **109** |

**That is 2.8 times as fast, and the aim was 4.** The planes' own work fell 4.8 times, but the other 50 s don't depend on their number. With free planes it would be 5.3 times.

By its rate alone the backprojection would take under 3 s. We take the rest for first touches of 16 GB of planes, after 12 GB of spectra. So on one machine each plane now overwrites its own spectrum,
unless that is larger or is needed again. At 1024²×64 on a machine whose memory had been used before, a node's peak fell from 4.2 to 3.6 GB, with the same bits. Reading and backprojection together
took 5.6, 4.9 and 4.5 s for 9.2, 4.9 and 4.6, which shows no gain there. We did not time it on a fresh machine.

## Checks

On three thin slabs of 3 to 24 slices, repacking moved the 80th iterate as far as changing the data term's last bit does: local changes of 0.3, 1.7 and 19 millionths, against 0.2, 1.4 and 56.
Seventeen random jobs of 3 to 30 slices, at up to 60°, had the same bits on one node, in shared memory, over sockets and at the least memory.

The mixing's blocks were first sized by the new period. By count, a thread of a 2048² slab of 8 slices would have held 50 MB of the old planes, which no plan had room for. They are now sized by those.
