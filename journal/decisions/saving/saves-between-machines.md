---
summary: Spread a save over partners, and don't compress it
status: stands
release: 0.1.0
replaced: When to save, and giving way, by [less-to-redo](less-to-redo.md). The partners, by [copies-across-failure-domains](copies-across-failure-domains.md)
---

# Saves between machines: fewer, spread out, and not compressed

"When to save" and "Giving way" have been replaced by [less to redo](less-to-redo.md).

## The problem

At 2048³ on 64 machines a save took 60 to 145 s over one connection, and slowed iterations from 3.5
to 5.5 s. The job saved after iterations 1 and 27, so a late crash cost two thirds of it. Once missed
planes travelled as differences, saves were also 1.07 of the 4.38 GB that a 512²×128 job sent.

## Compression doesn't pay

`python -m experiments.cluster.save_compression`: a 384²×96 chip after 27 iterations, in 4 MiB blocks, on a busy
machine. Bytes a voxel, and in brackets CPU ms/MB to compress and to expand. Tissue and plain least
squares differ by at most 0.6 bytes.

| Array | Raw | LZ4, byte shuffle | zstd 1, byte shuffle |
|---|---|---|---|
| Data term | 4 | 3.20 (1.1, 0.4) | 3.10 (1.3, 0.6) |
| `volume` | 4 | 3.27 (1.3, 0.4) | 2.91 (3.4, 1.2) |
| `ahead` | 4 | 3.27 (1.3, 0.4) | 2.92 (2.7, 0.9) |
| `ahead` XOR `volume` | 4 | 2.93 (1.2, 0.4) | 2.46 (2.4, 0.8) |
| `ahead` less `volume`, as integers | 4 | 2.74 (1.1, 0.3) | 2.34 (2.4, 0.7) |
| Dual | 6 | 5.99 (0.9, 0.1) | 5.93 (1.5, 0.4) |

At iteration 54, XOR against the save of iteration 27 gained nothing (2.96 against 2.95 bytes). Bit
shuffling was mostly a little larger. The dual is noise, and it is 6 of the state's 14 bytes.

So the state shrinks by 14% with LZ4 and 20% with zstd, at about 6 and 11 ms of CPU for each megabyte
saved. A link of 260 MB/s carries a megabyte in 4 ms, in the background, while the cores are what the
solver needs. Compression is not in the product. It might pay on links under about 100 MB/s a node.
It would need no new pack format, since a partner could expand each block before it checks it.

## What can be left out

Before iteration 1 the state is zero and the data term is all there is. The first save is now that:
4 bytes a voxel instead of 18. It costs no wait for the geometry's verdict, since the data term doesn't
change and can be saved as iteration 0 at any later time.

Dropping the data term too would save another 4 bytes. But a job that has a save goes on whatever
happens to its scan, and a recovery would repeat the read and the back-projection. It stays.

## When to save

| Saves | Bytes a voxel | Most iterations lost | Outcome |
|---|---|---|---|
| After 1 and a third | 32 | two thirds | A kill at three quarters cost 1.36 to 1.41 times |
| 0, and committed by each third | 32 | a third to a half | Built first, and dropped |
| **0, and half way** | 18 | a half to three fifths | 1.31 to 1.36 times |

The ratios are for 512²×128 on 8 imitation machines at 2 Gbit/s, three runs each.

Thirds were the wrong guess. Set-up comes first and the early iterations are slow, so two thirds of the
iterations lie at about three quarters of the run. In a trial on 4 slow imitation machines the kill
found the later save uncommitted, and the job went back to iteration 14. Saves were 40% of that job's
bytes. A crash at a given time is helped only by the last save before it, so one save does as well as
two. A second, later one would help only crashes in the last fifth, and cost every run 14 bytes a voxel.

We tried the second save again once iterations had become cheaper, with `--save-every 29`: saves after
29 and 58, the first with the data term. At 320²×80 on 4 imitation machines at 0.5 Gbit/s the job took
6.7 to 7.6 s instead of 6.5 to 6.9 s, in three runs each, and sent 17% more. On 64 machines a save costs
about 5 s, and a second one would spare a crash in the last fifth some 25 s. That pays only if one job
in five crashes so late.

The save starts early by its expected duration, taken from the data term's, and by a tenth of the
iterations at most. Longer jobs still save whenever that takes 5% of the time.

## Spreading

One connection gave 60 to 215 MB/s of a node's 260. A large save is now dealt out into four packs, for
four partners. Packs were already independent, so no format changed, and each is still on two disks.

| Partners | Of N − 1 other machines, those whose loss at the same time loses the save |
|---|---|
| The next in the ring | 2 |
| The next four | 8 |
| All | all |
| **Two on each side** | 4 |

That doubles the chance that a second loss is fatal, from 3% to 6% on 64 machines. In return a lost
machine's packs are loaded and restored from four disks at once. The nearest disk on each side is left
out, because those links carry the halos. Imitation machines limit a node and not a connection, so the
gain from spreading can't be measured on them.

Two things that spreading would have broken:

- The writer of a node's own disk remembered one abandoned write. With four at once, a forgotten one
  could have finished a pack from memory that had been reused.
- A fault trap looked for the list of packs to keep behind a one-byte header, which ends at 15 packs.

## Giving way

Each 4 MiB block waits, for 0.25 s at most, while the solver exchanges planes or halos. Thread
priorities were not tried: a starved thread can hold the interpreter's lock.

**No gain has been measured.** At 1024²×256 on 8 imitation machines, the five iterations beside a save
took 3.43 s with it and 3.56 s without, in one run each, which is within the noise. The save took 4.2
and 3.3 s. Either way the solve lost about 1 s to a save that needs the link for 1.9 s. Where an
iteration is no longer than a block's time on the link, it can't help: the socket's buffer holds a
whole block. It is kept for large jobs, whose phases last much longer than that.
