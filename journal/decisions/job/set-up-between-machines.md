---
summary: Overlap the set-up's work with its sending
status: stands
release: 0.1.0
---

# The set-up and the misfit between machines

## The problem

The 2048³ job took 114 s on 64 machines, and a trace of every node put a fifth of that outside the
iterations. Cores and links took turns, and neither was busy for more than half of it.

| Seconds | What | Bound by |
|---|---|---|
| 5.2 | The command generates 42 flats and darks and 16 frames | 4 cores; a scan in a file would only be read |
| 2.1 | The election, the mean flat's journey and the small copy | round trips |
| 4.7 | Each node generates and transforms 32 frames | cores, links idle |
| 5.1 | Spectra to their owners and planes back, 660 MB a node each way | links |
| 0.6 | Kernels | cores |
| about 2 | First touches of the state and of a save's copy, at 2 s a gigabyte a thread | the kernel |
| 3.3 | The misfit's planes, 660 MB a node, while the volume is written | links |

We had also expected 4 s of deleting saves after the last phase. The trace shows 0.1 s.

## What was built

Three runs each, in turn: a 512²×128 scan in a file, on 4 imitation machines of one busy core at
0.5 Gbit/s. The job had two iterations, so its misfit shares the links with a save.

| Seconds | Before | After |
|---|---|---|
| Read and backproject, with spectra sent as they are made | 2.2 to 2.6 | 2.1 to 2.2, with the kernels |
| Kernels, made between the backprojections | 0.3 to 0.4 | 0 |
| The first iteration, with its memory touched ahead | 0.26 to 0.50 | 0.09 to 0.12 |
| Staging the saves, likewise | 0.44 to 0.54 | 0.10 to 0.20 |
| The misfit, with rounded planes | 1.9 to 2.0 | 1.0 to 1.1 |
| The whole command | 11.7 to 12.3 | 9.5 to 10.0 |

None of this depends on the cache, and the volume keeps its bits.

**Spectra** go to the owners batch by batch. An owner's share of all views is as large as its own views
of all planes, so this takes no more memory. It gains at most the time of reading, which is short for a
file in the page cache. Offloaded jobs keep their spectra until all are made, and so do jobs that refill
gaps, which need whole views again.

**Touching ahead** uses threads of the lowest priority and `MADV_POPULATE_WRITE`, which changes no value
and so needs no lock. Each call covers 2 MB, since no thread can map memory during one. The room was
first taken from the cache's spare memory, which `--no-cache` doesn't reserve. It is now that of the
save's copy. Nodes with `--memory` do neither this nor the early kernels.

**The misfit's planes** first went in 8 bits. We expected the errors to average out along each line, but
a plate is flat and rounds the same way everywhere: 0.0368 became 0.0372. With 16 bits for the first
eighth of the planes it is within 0.02% of the whole floats' figure, in 30% of their bytes. Using fewer
planes was not built: the misfit is taken at pixels, and each pixel needs every plane.

**Simulated frames** are made in bands of rows, and darks skip the Poisson draw. They keep their bits.
The 42 flats and darks fell from 11.8 to 9.4 s of CPU. That speeds up the benchmark, and no real scan.

## What was rejected

The data term in 16 bits would halve its two exchanges. `--no-cache` would have to round it on any
number of nodes, so the exact volume itself would move. `python -m experiments.job_ends.rounded_data_term`
gives by how much, over the sample:

| Sample | Spectra rounded | Planes rounded |
|---|---|---|
| Chip | 0.004% | 0.006% |
| Chip without TV | 0.009% | 0.32% |
| Tissue of 1% contrast | 0.18% | 0.03% |
| Tissue of 0.2% contrast, weak TV, no weighting | 0.39% | 1.8% |

That is up to nine tenths of the limit on drift, spent before any reuse.

Having the nodes measure the flats and the survey would save the command's 5 s for a recipe, but little
for a file, whose flats the command screens anyway. The job's id depends on the survey. It was not built.

## The misfit's sums on a thousand nodes

On 1,024 nodes the slab's misfit took 9.6 s, or more than five iterations. One machine's counters showed its cores idle for the last 5 s, after a burst on its link.
Each node had only one plane's 7 kB to add, but the sums went up and down the tree as 4.6 MB, nearly all zeros. The leader now gathers only what each node has, and so it does with the views' lines in the set-up. That has not been timed on so many nodes.

A misfit without the exchange of planes was not built. Each node would have to project its own rows of every plane, which needs a transform for thin strips, and the exchange is already hidden wherever a command takes the rows.
