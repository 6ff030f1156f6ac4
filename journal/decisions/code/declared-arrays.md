---
summary: Each large array is declared once, and allocation, saves and the memory plan follow from that
status: stands
release: 0.6.0
---

# Declared arrays

## The problem

A model's review of 0.5.0 found an array's facts in four places. The backend gave a node's own shape. The store chose its memory by looking for names such as `"gradient"`.
The saves took every tile whose name began with `data` for constant, and knew only rows. The memory plan worked out each size again, from outside.
So a user's solver could neither offload nor save, and a second layout would have touched them all.

## The design

| Piece | Where | What |
|---|---|---|
| `Array` | `state/arrays.py` | Name, whole shape, type, layout, and whether it is saved never, once or always. It needs no team, so `plan` can ask it for the largest part on any number of nodes |
| `Layout` | the same | A node's region, and a grid of tiles that doesn't depend on the team |
| `NodeArrays` | `state/node_arrays.py` | Allocates a node's parts through the pager, and remembers those that are saved. A job hands it to the runtime, and lists no arrays itself |
| Tiling | `state/saves/tiling.py` | Names the tiles of any region, and fills any region from any grid |
| `SolveArrays` | `backends/host/arrays.py` | A reconstruction's declarations |

A manifest now records each array's shape, type and grid. So a save loads into another layout, and another shape of the same size is refused, which used to load in silence.
Earlier saves describe nothing, and their grid follows from the number of tiles. Tiles keep their names and bytes.

The tests define a layout of blocks in ten lines, and move saves between it and two kinds of rows, on three teams, in memory and on disk. A solve's allocations on one to three nodes equal the plan to the byte.
`--no-cache` volumes kept their bits, and the plan its figures.

## Options

| Not taken | Why |
|---|---|
| A layout that makes its own tiles and their names | A save could then be read only by the layout that wrote it. A grid is a few numbers |
| Memory shares in the declaration | They depend on the limit and the team, so they stay in the budget, and the allocation passes one |
| A region for planes that are dealt out | We first wrote a slice with a step. But on an even team each round begins one node later, so that every node has even and odd planes. Such arrays are never saved, so they have only indices |
| Planning by a dry run of the backend | It would need a team, and would miss what threads allocate |

## What is not declared

- **Scratch.** Threads' buffers, the stacks of an iteration and the cache's keys are stated by the backend (`backends/host/scratch.py`), but as estimates that no allocation reads. Reading and the examination are still estimated in `recon/job/memory.py`, and the passes over a disk in `offloading.py`. So the model from outside has hardly shrunk: most of it is about phases and threads, not arrays.
- **A GPU's arrays**, which `backends/cuda/placement.py` places, and the shadows of `--approximate-region`.
- **Passes.** Bands, halos, the exchange and the output still take a node's rows from `Partition`. Blocks need those changed, and a sink that takes part of a row.
