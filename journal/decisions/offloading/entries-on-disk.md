---
summary: A separate table for entries on disk
status: stands
release: 0.1.0
replaced: Wholly, by [one-path](../iteration/one-path.md)
---

# Entries on disk

## The problem

With state four times `--memory` the cache was off, and the job took 321 s against 23 s in memory. The
disk is the limit, at about 3 GB/s, so designs were compared by the bytes that they move.

## Options

Bytes a voxel in one iteration at 768²×192, by count, with 36% misses and nothing kept in memory. The
solver's own state is 28 of them in every row.

| Design | Bytes | |
|---|---|---|
| Exact | 73 | |
| Whole entries, verified as the gradient step reads them | 55 | used without TV |
| **Entries and missed inputs in 16 bits** | 46 | default |
| The same, less the data term | 45 | not built: a miss must read the data term's plane, and saves don't hold those |
| Misses made during the last pass, on a guess | 42 | not built: a wrong guess costs the pass anyway, and memory already holds half of the volume that it reads |
| Entries and misses in other nodes' memory, at no cost | 37 | [built as copies](entries-on-other-nodes.md) |

The real job read and wrote about 40 bytes a voxel, since half of one volume stays in memory. Each byte of
that volume saves three, so it gets the memory first. The earlier middle way, whole planes in memory
and the volumes on disk, moves more bytes than this at every limit, and is gone.

It took 158 s against 249 s exact (one run each, on a shared disk). The state alone is over a third of
the old bytes. [Offloading](offloading.md#keeping-the-disk-busy) has the later figures and trials.

## When an entry fails

Verifying before the vote would read every hit twice. Verified on use, a failure comes in the middle of
a pass that has already overwritten part of the input. The choices were to roll back to the last save,
to skip those rows' gradient step, or to compute the plane from the volume as it stands. That is within
one step of the true input, which is nearer than most hits are, so it was chosen. It costs one small sum
at the end of each pass. The new result serves only that step, since no key describes its input.

## 16 bits are not always enough

Our guess was that errors of 2⁻¹⁶ could not matter, and on ordinary scans they don't: three real jobs at
192²×48 drifted 0.52, 0.51 and 0.05% rounded, against 0.51, 0.52 and 0.05%. Faint tissue on a thick plate
showed otherwise (`python -m experiments.iteration.sixteen_bits`; the limits are 2% and 10%):

| Contrast | Solve | Drift in the sample: whole, rounded | Error of features' contrast |
|---|---|---|---|
| 5% | default | 0.11%, 0.14% | 0.4%, 0.7% |
| 1% | default | 0, 0.10% | 0, 1.5% |
| 1% | plain, no TV | 0.09%, **3.4%** | 0.3%, 4.8% |
| 1% | plain, TV 0.3 | 0, 0.46% | 0, 3.9% |
| 0.2% | plain, TV 1 | 0, 1.0% | 0, **35%** |

So entries stay whole under the TV weight that near misses also need, and an input as faint as the last
four rows is solved exactly. It had next to no hits to lose. The threshold comes from these same cases.

[Entries on other nodes](entries-on-other-nodes.md) also covers late entries, and those that outlive a team.
