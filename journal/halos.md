# Halos: one trial row each way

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
| Blocks in y and x, 8 × 8 | 4, and 1 on each link | 1, and corners | Counted |
| A halo spread over other nodes | 16 | 2 | Counted |

- **Two stages** send as much and wait twice, so they can't win.
- **Blocks** are the only design that could beat the chosen one: 2 MB on a link in place of 17. But
  saves, the exchange, keys and output are all cut by rows, and jobs saved by rows must still open.
  They would save only the wait that the overlap below leaves.
- **Spreading** doubles the bytes. A node would send 68 MB, which takes 0.26 s at the 260 MB/s that
  a node managed in all. That is what the slowest link takes now.

On four imitation machines at 192²×96, the exact job's bytes at the interfaces fell from 3.04 to
2.92 GB, as counted. Halos are too small a part of that job for its time to show a change.

## When to send

`python experiments/halo_designs.py`. Each cell is a step's time, where 1 is a step with no link. They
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
