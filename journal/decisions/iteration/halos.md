---
summary: Neighbours swap one rounded row
status: stands
release: 0.1.0
replaced: Its detours, by [one-path](one-path.md). Its widths, by [on-many-machines](on-many-machines.md)
---

# Halos: one trial row each way, rounded or on a detour

## The problem

On 64 machines at 2048³, a third of the cached job went on [waiting for halos](exchange.md). They
carried the state itself, 34 bytes for each boundary voxel, and each goes over one link. A row of
floats is 17 MB there, which takes 0.3 s on the slowest link.

## Options

A row's new dual depends on its neighbours only through TV's *trial volume*. The later block also
needs the new dual of the row before it, which it was already working out again. If it keeps that
result, the dual never has to travel, except once when an epoch starts.

| Design | Bytes a boundary voxel, both ways together | Transfers in a row | Evidence |
|---|---|---|---|
| The state | 34 | 1 | Measured |
| **A trial row each way, and a copy of the dual** | 8 | 1 | Measured |
| Two stages: a trial row back, then the new dual forward | 8 | 2 | Counted |

Two stages send as much and wait twice, so they can't win.

On four imitation machines at 192²×96, the exact job's bytes at the interfaces fell from 3.04 to
2.92 GB, as counted. Halos are too small a part of that job for its time to show a change.

## When to send

`python experiments/iteration/halo_designs.py`. Each cell is a step's time, where 1 is a step with no link. They
are medians of three runs on a busy machine, which differed by up to 0.65.

| A row takes | 0.1 | 0.5 | 1 | 2 |
|---|---|---|---|---|
| Sent after the descent | 1.12 | 1.62 | 2.08 | 3.13 |
| Boundary rows descend first and are sent at once | 1.14 | 1.06 | 1.64 | 2.56 |
| **The same, and the interior's TV goes first if a row is late** | 1.21 | 1.20 | 1.24 | 2.12 |
| The same, without the zeros, if a tenth is zero | 1.27 | 1.51 | 1.11 | 2.01 |

So a step takes about the longer of its own work and the transfer, where it took their sum.

## Wrong guess: zeros

We expected the air around a sample to be zero, and first packed rows as values and a bit mask. But
noise keeps most of the air just above zero. From iteration 20 on at 256²×64, 9 to 13% of the boundary
rows of a chip and of tissue were zero, and 3% of a wide sample's. The fullest row sets the pace,
and had 2 to 5%. The mask itself costs 3%. Rows now travel whole.

## The copy of the dual

Both nodes run the same code on the same inputs, so the volume is the same bit for bit on any split.
Nodes with different vector widths round differently, and then the copy can differ from the original
by that rounding, step after step. We have not measured a mixed team.

## Still too slow: 0.44 s on the slowest link

On 64 real machines the row took 0.44 s, because one pair's connection moved 40 MB/s while a node
moved 250 MB/s in all. The gradient step and TV hide 0.22 s. All nodes wait for the slowest, which
cost about 16 of the job's 114 s.

Imitation machines capped only a node's link, so `--slowest-pair` now caps each pair too. We know
only the ends of the real range; the spread between them is a guess. With it, whole rows take about
what they really took.

`python -m experiments.iteration.halo_routes --slowest-pair 0.16` swaps messages of each design's size over the
workers' mesh. Rows and rates are scaled down together, and the seconds here are scaled back to a row
of 2048² at 2 Gbit/s. Medians of five swaps. Processor time is from `experiments/iteration/halo_costs.py`.

| Design | Exact | 16 nodes | 64 nodes | Step on 64, with 0.22 s of work | Other costs |
|---|---|---|---|---|---|
| Whole rows | yes | 0.40 | 0.41 | 0.41 | |
| **8 bits of difference** | no | 0.10 | 0.08 | 0.22 | 0.02 CPU s a step, and four rows held |
| **Detours for the slow pairs** | yes | 0.22 | 0.27 | 0.27 | 1.4 times the bytes, and 0.4 s to choose |
| Detours for all pairs | yes | 0.27 | 0.28 | 0.28 | 1.9 times the bytes |
| XOR with the last row, byte planes and zstd: 69% of the bytes | yes | 0.27 | 0.27 | 0.27 | 0.08 CPU s a step, four rows held and a new dependency |
| Ranks in a fast order | yes | 0.14–0.18 | 0.21 | 0.22 | 7.8 s to time every pair |
| Blocks in y and x | yes | 0.09 | 0.05 | 0.22 | 0.025 CPU s a step to copy out faces |
| Blocks and 8 bits | no | 0.02 | 0.01 | 0.22 | both of those |

The step is modelled as the longer of swap and work, as measured under "When to send". These are
not times of whole jobs.

- **Blocks** have the fastest swap, and TV on 256 × 256 columns is as fast as on 32 rows (0.143 and
  0.152 CPU s). But a rounded row is already hidden, so the cached job would gain nothing. The exact
  job would gain 0.05 s of an iteration that takes several seconds. Saves, the exchange, keys and output are all
  cut by rows. The prototype times the messages and the kernel; it has no corners and solves nothing.
- **An order** beats detours by 0.05 s a step, which doesn't repay timing every pair in 80 steps. That
  time grows with the nodes, and the order would have to be known before rows are dealt out.
- **Lossless packing** ties with detours on 64 nodes, before its processor time. LZ4 leaves 78%.
- **Detours** lose where only nodes' links are capped: 0.26 s against 0.15–0.18 s, and 0.74 s against
  0.27 s with one slow node. So the nodes time both ways once, and in both cases they chose none.
  They do that only if they will send whole rows again, so the usual cached job doesn't pay for it.

## How coarsely to round

`python -m experiments.iteration.rounded_halos --few --seed 401`: ten scans of width 128 through the cache, among
them faint plates, strong and weak TV, and solves of 2 to 10 iterations. Each cell is the worst.
*Seam* is the error in the rows beside a boundary over that in the others, with 32 rows a node.

| Design | Bits, ordinary scan | Drift over the sample, 2 rows a node | 32 rows | Seam | Dual and copy apart |
|---|---|---|---|---|---|
| Whole rows | 32 | 0.24% | 0.23% | 1.2 | 0 |
| Always 4 bits | 4 | 7.1%, and 8 scans off course | 1.7% | 19 | 0 |
| The planes' bits | 4.4 | 1.3% | 0.35% | 7.0 | 0 |
| The same, from the line through the last two rows | 4.4 | 0.27% | 0.22% | 2.4 | 0 |
| **Twice the planes' bits** | 8.4 | 0.22% | 0.22% | 1.2 | 0 |
| The same, but a node uses its own row unrounded | 8.4 | 0.24% | 0.23% | 1.2 | 0.12 |

With 2 rows a node and other seeds (`--seed 301`, 52 scans), the chosen design's worst drift was 0.27%,
0.61% over the sample and 4.2% in contrast.

- **Wrong guess: 4 bits would do**, since TV's weight bounds what the dual can do. But in a plate of 1%
  contrast that bound is large, and errors of the first iterations were still there at the end.
- The planes' bits already follow the step, the iterations left, the contrast and the measured link,
  so halos need no policy of their own. They are whole wherever planes are: with weak TV, on fast
  links and under a tight `--memory`.
- Extrapolating is the way to go if 8 bits ever stop being hidden. Today it would hold four more rows
  and leave a faint seam, to save no time.
- If each node keeps its own row exact, the dual and its copy take different steps and nothing pulls
  them together. At 4 bits they ended up pointing opposite ways, and a faint plate drifted by 60%
  against 24%. So both nodes use both rounded rows. For the same reason the sender adds the codes to
  its held row just as the receiver does; the cache's one-pass `send` can differ in the last bit.
- Held rows are not saved. After a recovery they start from zero, as the planes' held inputs do, and
  the bits rise to match.
