---
summary: A save is one pack, written directly to two disks
status: stands
release: 0.1.0
---

# How a save reaches two disks

## The problem

At 512²×128 the state is 470 MB, it is saved at least twice on two disks, and the whole job takes
under ten seconds. So saving is part of the headline, and its CPU time comes out of the solver's
cores. A first probe showed where the cost would be: a buffered write of 256 MB took 1,170 ms of CPU
the first time and 96 ms the second, against 2 ms for a direct one. On a virtual machine the first
touch of a page is that dear, and the page cache touches fresh pages for every save.

## Options

One node's 59 MB of real solver state in 768 tiles, on two cores of a shared machine
(`experiments/cluster/save_paths.py`; two phantoms, so two figures where they differ much).

| Step | Option | ms | CPU ms/MB |
|---|---|---|---|
| The solver waits for | **a copy to reused memory, with checksums** | 12–15 | 0.2 |
| | a buffered write | 28–114 | 0.5–1.9 |
| | a copy and a direct write (used when memory is short) | 36–50 | 0.3 |
| A durable copy | **one pack, direct I/O** | 16–37 | 0.03–0.06 |
| | one pack, buffered | 66–142 | 0.6–2.2 |
| | a file for each tile | 690–900 | 5–9 |
| The partner's copy | **a socket, from memory** | 76–80 | 1.1 |
| | `sendfile` | 78–79 | 1.0 |
| | same host: the partner reads the first copy | 63–66 | 0.18 |
| Making it smaller | skipping pages of zeros: saves 0% | 15 | 0.25 |
| | LZ4 with byte shuffle: saves 11–12% | 80 | 1.4 |

## The choice

A snapshot in memory, one direct-I/O pack for each node and generation, a socket, no compression.
[Between machines](saves-between-machines.md) a large save is several packs.

- **Zeros were a wrong guess.** Non-negativity makes many voxels exactly zero, but noise leaves not
  one page in a hundred wholly zero, and the dual is dense.
- **`sendfile` was another.** On loopback the cost is in TCP and in the receiver's copy.
- **Reading the first copy** would cut the partner's CPU time sixfold on one machine. But it adds a
  third pass over the same disk, and a second path to keep safe. With sockets, the default job
  measured 7.66 s against 7.67 s with no saves at all, so there was nothing left to gain.

The design had the offloaded tiles double as the first copy of a save. They don't: the solver changes
them in place in the next iteration, so a save needs its own copy anyway.

## What went wrong

- The snapshot's limit was exactly the state's size, and the pack's header made it one page too
  large. Every save silently took the slower path through the disk. No test could see it; a benchmark
  of an in-memory job showed 2.2 GiB read from the disk.
- Only tiles had checksums. In seeded fault runs, one flipped bit turned epoch 1 into 65 and fenced a
  disk for good, and another changed a name in the list of packs to keep. Messages are now
  checksummed, and so are the tile lists that go to the leader.
- Every call to another node was bounded, but a write to the node's own disk was not, so one stalled
  disk ended all saving without a word. That write now has its own thread, which is left behind
  after 10 s. It must not finish its pack later, since the snapshot's memory has been reused by then.
