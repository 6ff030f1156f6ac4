---
summary: Coarse levels that don't depend on the number of nodes
status: stands
release: 0.1.0
---

# A pyramid that does not depend on the nodes

**Problem.** A viewer needs coarse levels to open a large OME-Zarr volume. Nodes write ranges of
rows that start anywhere, so a coarse voxel may need rows from two nodes.

| Option | Verdict (by reasoning; none was timed) |
|---|---|
| One process builds the levels at the end | Reads the whole volume again, on one machine |
| Take every second voxel | No seams, but thin wires vanish and the noise stays |
| Nodes exchange border rows | One more collective step, also for nodes that write through the command |
| **Each writer makes the coarse rows within its own; seams are made at the end** | Chosen |

Blocks end on multiples of 16 rows and slices where memory allows, so writers finish four levels. The last
step reads two rows of each level for each border between nodes, and level 4, a 4096th of a thick
volume. Each level is the mean of pairs along y, z and x in that order, whoever computes it. The
test finds equal bits for four ways of dividing the rows.

A row is remade if any writer began or ended inside it, rather than if no writer covered it.
Otherwise a row that was written whole before a crash, and in two parts after, would keep its old
values.
