---
topic: State larger than memory
summary: Iterations use rings of buffers and direct I/O, and replay steps in place of writing them
---

# One band pipeline, and replayed steps

## The problem

With a quarter of the state in memory, a job took four times as long. By the kernel's count an iteration moved 25 to 27 bytes a voxel,
at 54 to 80% of the disk's rate. The state went through the page cache, was written in every pass, and its total was read twice.
