---
summary: Blocks in x would save a team of 1,000 about 25 ms of an iteration, so it keeps its rows and groups them by machine
status: stands
release: 0.6.0
---
# A layout for a thousand nodes

## The problem

At 2048³ on 1,000 nodes each holds two or three rows, and one or two of the 1,263 planes. The aims are halos under a quarter of the bytes, the busiest node within 1.15 of the mean,
and a least memory that falls with the team's size. **None of them is met yet** on machines of one node.

## The rivals, counted

A 256²×64 chip on eight nodes sent 3.4 bits for each value of a plane, and 7.7 for each voxel of a halo. The table scales those. It is a node's mean for one iteration without hits.

| Layout | Halos, MB | Planes, MB | Halos' share | Fullest node's voxels over the mean | Halos' memory, MiB |
|---|---|---|---|---|---|
| **Rows, in 31 groups** | 8.1 | 17.7 | 31% | 1.46 | 256 |
| Rows, on 1,024 nodes | 8.1 | 17.3 | 32% | 1.00 | 256 |
| **Rows, on machines of 8 that are the groups;** only what crosses a link | 1.0 | 9.0 | 10% | 1.46 | 256 |
| Blocks, 500 in y by 2 in x | 4.1 | 17.7 | 19% | 1.22 | 129 |
| 250 by 4 | 2.1 | 17.7 | 10% | 1.10 | 65 |
| 125 by 8 | 1.1 | 17.7 | 6% | 1.04 | 34 |

- **Coded halos** are already in the first row. As floats they would be 34 MB.
- **Deeper halos, swapped every other step,** are impossible: a ghost row's gradient needs its planes.
- **Cutting TV otherwise than the transforms** sends the whole trial volume and its way back, which is as much as the two halos of two rows.
- **Groups by machine were built,** since they took four lines. The hop between a node and its relay then needs no link. A node has 131 partners in place of 62, and about three times the messages.
  [It has run](a-thousand-nodes.md) on real machines.

Blocks alone would not meet the second aim. The fullest owner has 1.58 times the mean of planes, and 1.19 even if [two or four owners shared each](two-level-exchange.md).
Nor the third: of the least 1.2 GiB, halos are 0.25, and about 0.8 is for working on whole planes.

## Blocks, tried

`python -m experiments.iteration.blocks` takes one node's step on each shape, with the solver's own transforms, TV and coded halos. A block is a narrow volume with two ghost columns on each side,
which are copied after the gradient step. Such blocks gave the whole volume's bits. Times are ms of one Zen 5 core, in two runs beside other programs.

| A node's shape | It is the fullest of | Transforms | Halos and their rows' TV | The rest of TV | In all | MB of halos |
|---|---|---|---|---|---|---|
| **2 rows of 2048** | 1,024 | 16, 19 | 29, 42 | 14, 17 | 59, 78 | 3.7 |
| **3 of 2048** | 1,000 | 23, 27 | 27, 36 | 19, 23 | 68, 86 | 3.8 |
| 8 of 512 | 1,024 | 13, 14 | 12, 15 | 13, 14 | 39, 44 | 2.0 |
| 9 of 512 | 1,000 | 14, 15 | 12, 15 | 15, 15 | 41, 45 | 2.1 |
| 16 of 256 | 1,024 | 13, 15 | 13, 15 | 14, 14 | 40, 44 | 2.4 |

The ghost columns travel whole, so eight blocks send more than four. Blocks save 20 to 41 ms, before an owner has put a plane's pieces in order. **We had reckoned a fifth of an iteration, which was wrong:**
most of one goes on planes and links, which blocks don't change. So they were not built into the solver.

## What blocks would take

By count, four in x meet the first aim, and the second for voxels. A block is a narrow volume to the transform along z, the ledgers and the codes, if its width is whole pieces of 128 values. What must change:

- TV needs two ghost columns of the trial volume, and a copy of the dual's column before the block.
- A trip's `Layout` needs a range of columns for each node, and the key's sketch a first column.
- The output, previews, levels, misfit, refills and a warm start all take whole rows. Gathering rows once, with `team/moving.py`, before and after the iterations would spare all but the previews.
- Saves need nothing: they load into any layout.

## What grows with the team

All nodes as processes on four busy cores, over sockets. Counts are a worker's mean, and in brackets the largest.

| Nodes | Job | Descriptors | Threads | Its own memory, MB | All nodes, GB |
|---|---|---|---|---|---|
| 32 | 256²×64 | 92 (110) | 19 (34) | | |
| 128 | 256²×64 | 55 (77) | 17 (28) | 33 (87) | 6.8 |
| 320 | 640²×32 | | | | 21.3 |

The job on 320 ended without a recovery, at a load of 1,600, and was not compared with another volume. On 128 nodes an iteration of 256³ cost a node 37 ms, nearly all of it in Python, with no function over 5%.
On 320 it cost 175 ms. Our guess is that the nodes' idle timers then fill the four cores; we did not measure that. With 1,000 nodes, the leader needs 4 ms an iteration to judge their speeds.
