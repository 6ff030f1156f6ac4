---
summary: One machine is 1.3 times as fast as 0.5.0 at 1024²×256 and 3.1 times on a thin slab; instructions and memory rule out 2 and 4
status: stands
release: 0.6.0
---

# One machine against its roofline

## The targets

Seconds on virtual machines of 32 AMD EPYC cores (Zen 3, AVX2), three rounds in turn with 0.5.0, by `benchmarks/one_machine.py`. Ratios are of medians.

| Job | 0.5.0 | Now | Ratio | Aim | `--no-cache` | Ratio |
|---|---|---|---|---|---|---|
| 1024²×256 | 44.8, 46.4, 54.0 | 41.6, 34.9, 34.0 | 1.33 | **2, missed** | 40.4, 39.2, 39.5 | 1.13, **for 1.4** |
| 2048²×128 at 30°, 1,500 views | 238, 221, 218 | 76.1, 72.5, 71.0 | 3.05 | **4, missed** | | |
| 384²×64, six runs | 4.78 to 5.09 | 4.12 to 4.61 | 1.13 | **1.3, missed** | 4.45, 4.34, 4.23 | 0.99 |
| The demo's 896²×112 at 30° | 26.6, 26.5, 26.7 | 15.0, 14.9, 14.6 | 1.78 | 1.3, met | 16.3, 16.7, 15.9 | 1.09 |
| Its 640²×80, on four of the cores | | 15.1, 15.3, 15.1 | | | 16.6, 15.5, 15.5 | 1.02 |

The runs of 41.6 and 54.0 s waited 5.6 and 10.3 s to write the volume. We take that for the disk's limit after the saves, but did not show it. No processor with AVX512-FP16 was at hand.

### At the release

The same kind of machine, just before `636b00e9` added four exact steps to the default.

| Job | 0.5.0 | Default | Ratio | `--no-cache` | Ratio |
|---|---|---|---|---|---|
| 1024²×256 | 44.6, 49.6, 51.3 | 32.0, 31.8, 33.0 | 1.55 | 36.3, 36.6, 38.1 | 1.14 |
| The demo's | 25.2, 23.1, 24.6 | 14.0, 14.1, 13.9 | 1.75 | 14.9, 15.5, 15.3 | 1.09 |
| 384²×64, six runs | 4.35 to 4.67 | 3.92 to 4.05 | 1.12 | 3.91 to 4.08 | 1.01 |
| The thin slab, one run | Not run again | 78.0 | 2.8, from the table above | 94.8 | 1.21 |

Two of 0.5.0's runs waited 8 and 11 s to write, and without that the first ratio is 1.3. The 1024²×256 iterations are at 78% of the limits below, and the same three aims are missed.
On another such machine, the first version took 143, 134 and 144 s, in turn with 33.1, 34.0 and 41.4 by default, and 38.7, 38.8 and 54.5 with `--no-cache`.

After that commit, three rounds at 1024²×256 gave 64.7, 35.0 and 33.7 s by default, and 64.3, 55.0 and 38.5 with `--no-cache`. The host was busy: the cores waited for it
for 2,069, 693 and 55 s. At 384²×64 they gave 4.3 to 7.3 s and 4.4 to 4.7, which says nothing of so small a gain.

Offloaded, 512²×128 on four cores took 103 s. On another machine three runs were cut off at 130 s, and one of 0.5.0 took 128. So a gain there is not shown.

## What stops them

Milliseconds of a mean iteration in the median run. Memory moves 120 GB/s. A convolution whose work array never leaves the cache takes [17.5 ns a pixel](the-convolution.md) with all cores busy.

| | 1024²×256 | Its limit | Thin slab | Its limit |
|---|---|---|---|---|
| Planes | 180 | 147, by instructions | 370 | 296 |
| TV | 90 | 76, by memory | 175 | 152 |
| Inverse | 44 | 27, by memory | 68 | 54 |
| Forward | 22 | 18, by instructions | 38 | 36 |
| Waiting in the sum | 25 | | 30 | |
| Seconds for 80 | 28.9 | 21.4 | 54.5 | 43.0 |
| Seconds of everything else | 6.0 | | 18.0 | |
| **What the aim allows in all** | | **23.2** | | **55.3** |

So iterations are at 74 and 79% of these limits. At 100% the first job would have under 2 s for all else, and the second 12 s, of which three griddings of the detector's 499 planes take 7.
Against `--no-cache`, an increment does the same arithmetic and saves only bytes: 96 a voxel for 144. On a few cores, which don't wait for memory, it gains 2 to 11%.

The small job spends 2.6 of its 4.3 s outside the iterations: imports 0.55 (a third of that NumPy, HDF5 and Typer's Pydantic), screening and survey 0.55, the team 0.2, the examination 0.75, the set-up 0.2, and the end 0.35.
No roofline stops those. They are Python in one process, in many steps of under 0.15 s. An iteration takes 18 ms, of which the convolutions' own work is 5.3 and the three barriers 2.5.

## What we kept

| Change | By itself |
|---|---|
| The sums across suspected outages take many lines in one call. There was one for each line, band and batch, and 16 threads queued for the interpreter | The demo's screening 2.87 to 0.85 s. The thin slab's takes 3.2 s, and 0.5.0's 6.5 |
| The guard layers' two solves each use several threads | The examination 0.87 to 0.75 s |
| Checks on small frames take fewer threads | Screening and survey at 384: 0.54 s with 2 threads, and 0.70 with 16 |
| All three of TV's loops request upcoming lines | Four cores: 27.2 to 25.4 ms, and exact 23.1 to 21.1. On 32: 1 to 3% |
| A z transform requests memory while it moves lines too | Four Zen 5 cores: the inverse 7 to 12%. Zen 3: 0 to 4% |
| Passes of 8 in the z transforms with AVX2, which had lost to passes of 4 before their butterfly was reordered. It came after the table above | Four cores: 5% at 128, 512 and 1,024 slices, and none at 256. On 32: 1 to 3%, but 5% slower at 1,024 |
| An offset scan's four transforms along the detector are one native pass | 27 to 22 ms a plane on 32 cores, of now 89 |
| `--align` checks strays in batches, and stops matching once a step is under 0.003 pixels | Together 13.5 to 9.4 s at 512, one run each |
| The demo uses default settings, on a slab twice as thick | 0.96 to 1.10 times its exact solve on the old slab |

None of them narrows any arithmetic. On fresh seeds with AVX-512, the incremental solve changed faint features by at most 1.4% in 120 deep plates, 1.8% in 60 cubes and 0.8% in 8 plates of 384²×96.
The 400 small plates are solved exactly. The 216 scans and those of 1024 pixels were not run again.

## What failed

| Idea | Result |
|---|---|
| Passes of 16 with AVX-512, so that 2048 takes three | 4 to 9% slower on Zen 5 |
| Other orders of passes at 2048 | Within 2% on Zen 3 |
| A node's four threads share each plane, or two do | 310 and 228 ms, for 194. With ordinary stores, so that tiles might stay in the last cache: 325 and 240 |
| TV's requests three or four lines ahead | No better than two |
| 1, 2, 4 or 16 nodes in place of 8 | 1024: within the noise. 384: 6.9, 5.5, 4.8 and 4.9 s, for 4.6 |
| Making the kernels beside the examination, as separate machines do | The examination grew by just as much |
| More threads for each small plane | 8% slower at 384 |
| Halves of the padded frequencies in turn; transforms in 16-bit integers | Not built. In a model's prototypes, alternating wraps spoiled 23 of 24 bead plates, and integers had three times the error of arithmetic in half floats |

## Every feature

`python benchmarks/features.py FOLDER 512`, one run each on the 32 cores, before the changes above. A plain job took about 7 s.

| Feature | Seconds | Why |
|---|---|---|
| `fbp`; `try`; thin; untilted; uneven angles | 2.6; 3.3; 4.3; 6.6; 7.8 | |
| `--region`; with `--approximate-region` | 7.2; 5.9 | An exact region depends on every voxel. The tutorial now says which to take |
| Three TV weights; a wide sample | 16.4; 14.7 | Three solves; a wider grid |
| `nearhit.solve`; `Projector`'s forward, adjoint and normal | 6.4; 0.13, 0.17 and 0.07 | |
| `--align` | **20.0**, and then 16.8 | The leader's four threads do it all, in many short NumPy calls |
| A tilted offset scan | **61** | A grid of 960 and 226 planes, each projected and backprojected at four times a convolution's cost |

The last two are the worst gaps that remain. Sharing the matching among the nodes, and gridding opposite views together, were not built.
