---
summary: Figures that left the manual at 0.6.0, because they were measured on earlier code
status: stands
release: 0.6.0
---

# Figures of earlier versions

The manual quotes only what was measured on its own release. These passages stood in `docs/performance/` before 0.6.0. Most were measured on 0.3.0 to 0.5.0,
and some on unfinished code of 0.6.0. The manual has new figures for many of them. These were not measured again: the plates under a changing beam, the ends of a job on
imitation machines, detector gaps, the weightings at 512 pixels, and large slabs other than chips.

Among those that were, two got worse. Textureless shapes are wrongly stopped in 9 of 200 scans, and were in 5 of 199. Wide plates less three slices at each face are stopped in 7 of 25, and were in 12.

## The main job in 0.4.0

At 512²×128 on 32 Zen 3 cores, `--no-cache` took 7.3 to 7.5 s, which was 1.33 times the cached job. FISTA on FINUFFT, stopped at iteration 78, took 49 s or 9.0 times.
A batch of twenty such scans took 3.3 to 4.4 s a scan, and a shell loop 5.7 to 7.7 s.

## From `files.md`

    python -m benchmarks.job_ends --nodes 12

Imitation machines write a 1024²×256 volume in 0.76 s. Through a command's link of 2.2 Gbit/s it takes 2.9 s
(medians of three). TIFF and Zarr take longer.

`RUN.json` has each phase's seconds. If the nodes see neither the scan nor the volume, the command's link sets a floor that more machines don't lower:
a pixel takes about 12 bits on it, and an exact job's voxel about 24. From 256 MiB on, a cached job's takes about 15, since it is rounded for that link, by at most 3 millionths of the volume's 99th percentile.
For a 2048²×512 slab from 1,500 views the link carries about 9.5 GB, or 12 with `--cache off`.
A shared file system avoids that.

From 1 GiB on, idle nodes on other machines screen their own frames if they see the scan. Otherwise they are sent them during the screening, unless they have a `--memory` limit.

With 2% of the columns missing, a job of 512²×128 takes 1.5 times as long.

One process writes a solved chip again. These are single runs on four AMD Zen 5 cores of a busy machine. Sizes are shares of the float32 voxels' bytes, and Zarr's include its pyramid.

| Options | HDF5: size | Seconds at 512²×128, and 1024²×256 | Zarr: size | Seconds | Bits a voxel on the command's link | Relative error |
|---|---|---|---|---|---|---|
| None | 1 | 0.12, 0.8 | 1.14 | 0.6, 2.1 | 23 to 24 | 0 |
| `--compress` | 0.73 to 0.74 | 0.6, 5.3 | 0.95 | 1.2, 4.8 | The same | 0 |
| `--dtype uint16` | 0.5 | 0.12, 0.8 | 0.57 | 0.5, 2.9 | 11 to 12 | 0.003% |
| With `--compress` | 0.31 to 0.33 | 0.4, 2.7 | 0.43 to 0.44 | 1.1, 4.5 | The same | The same |
| `--dtype float16` | 0.5 | 0.3, 2.6 | 0.57 | 0.8, 4.1 | 9.6 to 10.5 | 0.02% |
| With `--compress` | 0.28 to 0.31 | 0.7, 4.4 | 0.41 to 0.43 | 1.2, 5.3 | The same | The same |

`benchmarks.screening faults` plants each fault in 200 varied scans, and counts exactly right outcomes.

- No fault, lost beam, half the beam, a passing rig, half-covered frames, unlit flats or saturation: 200. Lit darks: 196, and the others are asked about.
- Flats among projections, or a decay: 200.
- 2% flicker is left alone or followed to 0.02 in 183, and otherwise scaled less exactly.

`python -m benchmarks.screening cost FOLDER` times it on a scan of 1.2 GB. In one run on four cores of a busy machine it took 1.5 s, 3.6 s with Bitshuffle and 14 s with gzip.

`plates 0 2` solves wide plates that are tilted by 19° to 30° and show no air. The counts are volumes whose structure is over 20% from that of a level plate under a steady beam. In brackets: mean density over 5% off.

| Plates | `--beam steady` | `--beam changing` |
|---|---|---|
| 80 under a beam that changes by 3 to 15%; half of them lean | 39 (24) | 0 (7) |
| 8 that lean, under a steady beam | 4 (0) | 0 (0) |
| 8 level ones, under a steady beam | 0 (0) | 0 (0) |

On those level plates, the needless fit raises the error from the true volume by at most 5%.

## From `geometry.md`

Of 12 scans, none loses a part or stops for another reason. It asks the 10 tilted ones for their thickness, and none
for its axis. The parts keep at least 99% of that contrast with the true thickness, and 62% with `--slices all`.
With 0.2.0, the worst part of 200 scans (81000 to 81199) kept 44%.

`python -m benchmarks.geometry_checks sound 76000 76200` only examines. It stops none, invents no roll,
asks for 9 axes, and finds the others to a median 0.012 pixels (0.4 at worst).
Those figures are from before the small solves. With them, none of 130 other scans stops (131000 to 131129), but one does, for its tilt, if its axis is given half a column off.
Of 199 textureless shapes that tuned nothing, 5 are wrongly stopped (`benchmarks.plain_scans`, seeds 25000 to 25199; one has no shadow, and can't be made).

`python -m benchmarks.awkward_scans plate 2000 2300` has untilted plates that move by up to a row: 1 gets a false roll, and 3 are stopped.
`… opaque 2000 2200` has samples with an opaque part: 1 gets a false roll, and 3 are stopped, all over an untilted arc of 160°.

The runs of `… geometry_checks mistakes 131000 131100`, whose seeds tuned nothing. A run that doesn't stop is solved for 40 iterations. It is
wrong if it has over 1.3 times the error of the right geometry.

| Mistake | Scans | Stopped | Wrong, without a stop |
|---|---|---|---|
| No tilt | 88 | 88 | 0 |
| A tilt 3° or 1.5° off | 88 | 81, 74 | 0, 0 |
| 20° for an untilted scan | 12 | 10 | 2 |
| An axis 6 columns off | 100 | 98 | 0 |
| Half the slices | 88 | 75 | 8 |

Other seeds have given wrong volumes for no tilt and for a tilt 3° off, in scans that are nearly all noise, and for half the slices in 11 of 86.

These rows are from seeds 77000 to 77059, which tuned the checks, and from before their latest changes:

| Mistake | Scans | Stopped, and named | Wrong, without a stop |
|---|---|---|---|
| The other sign of tilt | 53 | 49 | 0 |
| Two thirds of the tilt | 53 | 50 | 0 |
| A tilt 0.75° off | 53 | 8 | 0 |
| An axis 1.5 columns off | 60 | 54 | 0 |
| Radians as degrees, or the reverse | 60 | 59, 56 | 0 |
| A negative sample | 60 | 60 | 0 |
| Shuffled frames | 60 | 50 | 3 |

A suggested tilt's median error is under 0.1°.
A roll of 3° is found to 0.5° on 21 of 28 scans.

On a loaded machine, the checks of a sound scan take a median of 0.9 s of CPU, and at most 2.1 s (`… geometry_checks sound 76000 76040`). A plain shape can take longer.
Larger scans are binned to a copy of at most 12 MB. That of a chip of 1024 pixels takes 0.9 s on four cores (`… geometry_checks cost`).

`python -m benchmarks.thick_slabs 1024 0 20`, and `… 1024 0 4 tissue particles board`, do the same for scans of 1024 columns. The samples are 205 slices thick, and half of them are wider than the view.

| Samples | Scans | A quarter more slices | True slab | A tenth fewer | A quarter fewer | Half |
|---|---|---|---|---|---|---|
| Chips | 20 | 4 | 0 | 19 | 20 | 20 |
| Tissue and particles | 8 | 0 | 0 | 2 | 8 | 8 |
| Boards, whose outer quarter has only faint pores | 4 | 0 | 0 | 0 | 0 | 4 |

## From `operators.md`

This times the work on one plane, while every core does it. On an AMD EPYC with AVX2, in nanoseconds a pixel and core:

| Busy cores, width | Exact convolution | That of a step, on one machine | Backprojection | Projection |
|---|---|---|---|---|
| 4, 1024 | 12 | 11.5 | 24 | 21 |
| 4, 2048 | 14 | 13 | 25 | 22 |
| 32, 1024 | 28 | 20 | 37 | 32 |
| 32, 2048 | 29 | 22 | 38 | 35 |

Mean milliseconds, from the `phases` that `--report` gives for `simulate --size 1024` on 8 nodes, as medians of three runs. The machine has 32 virtual cores of an AMD EPYC, with AVX2, and its memory moves 120 GB/s.

| Step | Default | `--no-cache` | What limits the default |
|---|---|---|---|
| The volume to planes | 21 | 34 | The cores |
| The planes' convolutions | 185 | 231 | The cores |
| Planes to the gradient | 41 | 65 | The memory |
| TV | 89 | 68 | The memory |
| Waiting for the slowest node | 19 | 21 | |

**Other cores.** With every core busy, a step takes each of them 1.6 to 2.4 times as long as on an idle machine.

| Volume | `Projector`'s pair | On FINUFFT | `normal` |
|---|---|---|---|
| 128²×32 | 0.032 to 0.036 | 0.13 to 0.17 | 0.011 to 0.013 |
| 512²×128 | 0.29 to 0.33 | 0.85 to 0.91 | 0.08 |
| 1024²×256 | 2.2 | 5.2 | 0.50 |

| Volume | `solve` | Exact | `reconstruct` |
|---|---|---|---|
| 512²×128 | 6.7 | 6.4 | 5.2 |

One thread plans each iteration and hands out its tasks. On so many cores that takes up the cache's gain.

## From `solvers.md`

    python -m benchmarks.solver_defaults --size 512 --tv-weights 1 --weightings 0,.25,.5,.75 \
        --conditions "dose 1e4,dose 1e6" --phantoms chip,tissue

| `--weighting` | 0 | 0.25 | 0.5 | 0.75 |
|---|---|---|---|---|
| 512²×128: detail after 80 iterations | 0.259 | 0.220 | 0.189 | 0.182 |

At 512²×128 the default takes a median of 60 iterations. So 80 are more than many scans need, and stopping early can save more than the cache does.

Three of the small scans came out worse than by default, by up to 9%. TV flattens fine texture: in another set, tissue at 20,000 photons had about 1.2 times the default's error.
The two together save no time: the large scan took 35 s on three cores, against 30 s.

## From `solving-again.md`

Settings are the defaults, so the short solves get no hits. Drift is that of 80 warm iterations
at weight 2, from the same job with `--no-cache`. The untilted scans are small enough to be solved exactly.

| Scan | To 0.5 | To 1.5 | To 2 | To 2, in 40 | Drift | In the sample |
|---|---|---|---|---|---|---|
| chip | 0.89 | 1.11 | 1.19 | 1.04 | 0.02% | 0.03% |
| particles | 0.91 | 0.93 | 0.86 | 0.94 | 0.01% | 0.01% |
| wide board | 0.84 | 1.07 | 1.07 | 1.02 | 0.02% | 0.03% |
| wide chip at 30° | 0.90 | 1.04 | 1.07 | 1.03 | 0.02% | 0.03% |
| untilted tissue | 1.00 | 0.99 | 1.01 | 1.00 | 0.00% | 0.00% |
| wide untilted particles | 1.11 | 1.11 | 1.10 | 1.01 | 0.00% | 0.00% |

A chip of 1024²×256 and a sixteenth of it, which ends 3.9% from the whole. These times are rough: each row is one pair of runs, on 3 cores of a busy machine.

| Nodes | Whole, seconds | Region | Ratio |
|---|---|---|---|
| 2, the default | 186 | 50 | 0.27 |
| 3 | 145 | 29 | 0.20 |
| 3 | 185 | 35 | 0.19 |

On 32 cores the ratio is about 0.4: the middle sixteenth of the 1024²×256 chip takes 10.0 to 10.6 s (three runs).

In CPU seconds it is 0.26, on 3 nodes.

Starting, screening and examining take as long for a region, so it saves less of a quicker job: about half at 512 columns, and little or nothing at 320 or fewer.

## Phase and mosaics, on unfinished code of 0.6.0

Cells are the error and the job's seconds, from one run on three cores of a busy machine.

| Chip | Size | Clean line integrals | The same with `--allow-negative` | Wrapped phase | Its density |
|---|---|---|---|---|---|
| In air | 256²×32 | 0.180, 4.2 s | 0.246, 3.5 s | 0.180, 4.0 s | 1.001 |
| In air | 640²×80 | 0.216, 18 s | 0.348, 16 s | 0.216, 16 s | 1.003 |
| Wide | 256²×32 | 0.147, 4.6 s | 0.233, 4.0 s | 0.231, 4.5 s | relative |
| Wide | 640²×80 | 0.181, 30 s | 0.308, 28 s | 0.310, 28 s | relative |

At 256, complex waves give the same errors, and an elliptical mask changes them by up to 0.005 and doubles the time.

`python -m benchmarks.mosaic` simulates tiles whose motors are off by up to 1% of the width. One run each, on three busy AMD EPYC cores:

| Tiles | Placed within, pixels | Seconds for the batch | For placing and blending |
|---|---|---|---|
| Four of 128²×16, of five kinds of sample | 0.03 | 11 to 14 | 0.3 |
| The same with 100 photons a pixel | 0.05 | 12 | 0.3 |
| Four of 640²×80, written as uint16 | 0.02 | 117 | 10.5 |

## Offloading, on unfinished code of 0.6.0

A chip of 768²×192 on one node of three Zen 5 cores, with about a tenth of its state in memory. These are single runs, on a shared virtual disk of 2 GB/s.
Bytes are the kernel's count for the whole job.

| | Seconds from scan file to volume | Bytes read and written, for a voxel and iteration |
|---|---|---|
| `--memory 420M` | 235 | 49 |
| The same in version 0.5.0 | 278 | 62 |
| In memory, with `--no-cache` | 54 | 0 |

With `--no-cache` an offloaded iteration moves 64 bytes. Across slow links a cached one also carries what its rounding loses: 512²×128 on two nodes of 260M moved 65, with its saves.

### Where an iteration's time goes

Two phases take turns, since each needs all of the other's output:

| Phase | Seconds | Limited by |
|---|---|---|
| The pass over the state | 1.7 | The disk |
| Convolving the planes | 0.85 | The cores |
