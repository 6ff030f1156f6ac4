---
summary: An independent check by a model followed the manual with its own solvers and scans, found no wrong answer, and mended four gaps in what users are told
status: stands
release: 0.6.0
---
# Following the manual as a new user

The manual had been rewritten, and nobody had tried it. A model that wrote none of nearhit followed it, with only the pages and `--help`.
It ran on three cores of an overloaded Zen 5 machine, so times are CPU seconds, taken in turn.

## Its own solvers

The operator was a DCT along z and a spiral NUFFT on each of 16 planes of 160², at 14 ms a plane. The norms fell as `1 / (1 + 0.9 p)`.
Each solve had 80 iterations and `detail=0.02`, in a sample of density 0.5 to 1 with 36 features of that contrast, 1 to 3 pixels wide.
A feature's change is relative to its contrast in the exact solve, or to a quarter of the detail if that is more.

| Solver, through `cache.linear` | Exact | Cached | Gain | Drift | Worst feature |
|---|---|---|---|---|---|
| FISTA with a smoothness penalty | 18.3, 18.1 s | 11.0, 10.9 s | 1.7 | 0.004% | 0.14% |
| ADMM with TV and gradient steps | 18.0, 17.6 s | 9.4, 8.8 s | 1.9 to 2.0 | 0.005% | 0.05% |
| FISTA with `x ≥ 0` | 18.1, 18.6 s | 20.7, 17.5 s | None: no hit | 0 | 0 |
| The same with fewer spirals, at 6 ms a plane | 7.2, 8.1 s | 7.5, 7.8 s | None: 8% hits | 0.004% | 0.14% |

The bound turns the path sharply, around steps 20 to 26. That ends hits for good, although the path is smooth again from step 38.
The cache's own time in the solves without hits was 0.1 s, so the differences in that row are the machine's noise.

An MPI FISTA with a split operator and `open_state` made 853 calls in place of 1,280, and drifted 0.005%.
With `tolerance=0`, a rank was killed, then a node, and the solve resumed on three ranks in place of two: every later save had the bits of an undisturbed solve.
With the cache on, it resumed with the bits of its save, and ended 0.004% from the exact solve.

## Its own scans

The scans were line integrals of balls, written from the reference's geometry alone: a TIFF folder, an ImageJ stack, an NXtomo file from the `nxtomo` package, wrapped phase with ramps, and two tiles.

| Tried | Result |
|---|---|
| `--thickness` in pixels and in µm | Within a slice of the truth. TIFF and NXtomo gave the same volume, whose balls were 1% too dense |
| Wrapped phase | 4% too dense |
| A tilt measured from the beam, and a slab in the wrong place | Both stopped, and named the remedy |
| A mosaic with a motor that was 2 pixels off | The two tiles were corrected by up to 1.0 pixels each |
| `nearhit.solve` against `reconstruct`; one node against `mpirun`, and against the least `--memory` | The same bits; no difference that `compare` shows |
| The tutorial, the demo, trials, `--align`, Paganin's filter, a drain, `jobs preview`, `set`, `finish` and `collect`, and an exact job that 0.5.0 began | As the manual says |

## What was mended

- The FISTA that lost its hits got no warning, and `stepped_aside` was `None`. Closing now warns, and the manual says that a bound can do this.
- `--help` said that the roll is found by default. It is 0, and the run asks.
- The tutorial gave one cause for its exact solves, where its notes give two.
- The page on mosaics didn't say that tiles without air are asked about their beam.

Not tried: etcd, Slurm, several machines, suspension by priority, GPUs, untilted and offset scans, approximate regions, chunks that move between ranks, declared solvers, and offloading under `open_state`.
