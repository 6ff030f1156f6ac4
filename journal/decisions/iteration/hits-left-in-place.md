---
summary: Verify a result where it lies, and don't copy it
status: stands
release: 0.1.0
replaced: In `recon`, by [small-state](small-state.md). It stands for users' split operators
---

# Hits left in place

## The problem

The first split operator stored two results of each plane in the arena and blended them into the
solver's planes. At one node's share of 512²×128, with the transform stubbed out, it took 15 ms an
iteration on four threads: 3.6 ms of Python bookkeeping, 3.7 ms of keys, the rest memory traffic.
By then the convolution of all planes took about 31 ms on the same share, so 60% hits saved little.

## Options

| Design | Passes over the planes | Memory | Hits |
|---|---|---|---|
| Store and blend two | a hit reads two and writes one; a miss is read and copied | twice the planes | most |
| **Leave the last result where it is, and verify it** | one read | none | 0 to 6 points fewer on most scans |
| Update the adjoint z transform from the misses only | a miss is read, differenced and copied | the planes again | as in place |

The third was not built. It saves work only if the z transform costs in proportion to the planes in
it. Ours is an FFT: half the planes took 5.7 ms against 6.4 ms for all.

The real job, chip, 384²×96, 2 nodes on 4 cores of a busy machine, single runs
(with a script that went when [near misses](near-misses.md) replaced blending in `recon`):

| Link | Weighting | In place | Blended |
|---|---|---|---|
| Shared memory | default | **5.9 s**, 64% hits | 6.3 s, 63% |
| Shared memory | plain | **6.0 s**, 68% | 6.4 s, 73% |
| 4 Gbit/s | default | **13.1 s**, 64% | 13.5 s, 63% |
| 4 Gbit/s | plain | **12.2 s**, 68% | 13.6 s, 72% |
| 1 Gbit/s | plain | 35.4 s, 68% | **32.1 s**, 73% |

## Decision

Both, chosen by measurement. A solve starts in place. After three iterations it moves to the store
if computing all planes has taken over 100 times as long as verifying them, and every node has room.
Our first threshold, 40, came from counting passes, and chose wrongly at 4 Gbit/s.

Two more savings came with it:

- **Keys stay on their node.** The gates need only inner products of keys, and those add up over
  blocks of rows. So nodes sum a few numbers for each plane, not 256 KB of sketches.
- **Lessons ride along.** The errors that a call measures are summed with the next call's products.

That leaves two small sums and about 1 ms of Python an iteration. The second sum is a vote: a plane
hits only if every node verified the same entries. We chose that over identical arithmetic on all
CPUs, which LAPACK does not give, and it covers lost and late pieces too.

## Sweeps

Four TV weights in lockstep, 256 pixels, one process (`python -m benchmarks.reuse.sweep`): sharing
entries raises hits from 64–67% to 68–75%, but each hit then reads up to eight entries, and the
sweep takes 9.3 s against 6.7 s in place (8.4 s exact). So sweeps follow the same rule, and share
entries only on slow networks. A solve cannot live on its neighbours' entries, because they don't
hold its own oscillation.

**The target of four weights in 2.5 times the time of one is missed.** The real job at 384²×96 on 4
cores took 23 and 24 s against 8.1 and 6.7 s. Only the set-up is shared: each weight needs its own z
transforms and TV step, whatever hits.
