---
summary: A short detector period, so that z is a plain FFT
status: stands
release: 0.1.0
---

# Fewer planes, spaced so that z is a plain FFT

## The problem

Nearly every cost of an iteration is proportional to the number of planes, which is half the period
of the padded detector in rows. The safe period holds the shadow of the grid's corners. And the z
transform, which a hit does not skip, was a matrix product whose cost a voxel grows with the depth.

## How short can the period be?

What lies beyond a period can be folded back in the data just as the model folds it. The model then
stays exact, and only information is lost: two rows, and their noise, become one.

`python experiments/solver/detector_period.py` gives the error from the truth after 80 iterations on a
160²×40 grid, for a period of `nz cos(tilt)` plus a multiple of `n sin(tilt)`:

| Sample, tilt | 1.41 (corners) | 1 (cylinder) | 0.85 | 0.7 | 0.5 | 0.25 |
|---|---|---|---|---|---|---|
| Chip, 20° | 0.1943 | 0.1943 | **0.1941** | 0.1918 | 0.1962 | 0.2096 |
| Chip, 45° | 0.3271 | 0.3271 | **0.3266** | 0.3241 | 0.3272 | 0.3715 |
| Tissue filling 98% of the width, 20° | 0.2416 | 0.2417 | **0.2400** | 0.2372 | 0.2454 | 0.2483 |
| Particles at low dose, 30° | 0.1671 | 0.1672 | **0.1670** | 0.1689 | 0.1753 | 0.1900 |
| Wide chip, 20° | 0.3119 | **0.3123** | 0.3150 | 0.3164 | 0.3356 | 0.3684 |
| Wide tissue, 20° | 0.4294 | **0.4296** | 0.4311 | 0.4287 | 0.4302 | 0.4385 |
| Wide particles at low dose, 30° | 0.2286 | **0.2291** | 0.2328 | 0.2383 | 0.2506 | 0.2655 |

We take the last column that costs nothing: 0.85 for a sample that fits and 1 for a wide one. At
512²×128 and 20° that is 136 and 151 planes, against 185 for the corners. Going on to 0.7 would save
another tenth for about 1% more error in noisy scans; we kept the quality. The simulated samples
don't quite fill their slabs, which is a second reason to stop early.

The padded width matters only to the set-up. The cylinder's width cost 0.2 to 0.6% of the error when
the sample fits, and we take it. For wide samples it cost up to 1.6%, so they keep the corners'.

Detector rows that the slab cannot reach are dropped, so a thin slab under a tall detector pays only
for its own shadow. Untilted, the period is the number of slices: a two-row scan has two planes.

## The z transform

`python experiments/solver/z_transforms.py`: the adjoint with its gradient step, in ns a voxel on one core
of a shared Zen 4 machine.

| Volume | Matrix product | The same, using symmetry in z | SciPy's real FFT | Native chirp-z | **Native FFT** |
|---|---|---|---|---|---|
| 512²×128 | 8.6 | 7.2 | 9.3 | 3.3 | **1.8** |
| 1024²×256 | 15.7 | 10.4 | 16.5 | 3.5 | **2.1** |
| 2560²×600 | 33.5 | 18.8 | 16.5 | 4.0 | **2.3** |
| 2048³ | 62.2 | 33.7 | 12.1 | 5.2 | **2.5** |

We expected the matrix to win at 128 slices. It doesn't, because two real columns can travel as one
complex one, and an FFT across 16 columns at once needs no shuffles.

The chirp-z is needed because a period of `Hp` rows is `Hp / cos(tilt)` slices, which is no whole
number. But nothing requires the period to be whole in *rows*. We choose it as an FFT length in
slices. The one-off transform of the projections then becomes the chirp-z, and each iteration gets a
single, shorter FFT. It also removed a nuisance: an even `Hp` has a Nyquist row, whose phase real data
cannot give, and that had made the convolution differ from the projector pair by up to 7% on noise.

The FFT computes every plane whether it is wanted or not, so a forward transform of a third of the
planes saves only their stores.
