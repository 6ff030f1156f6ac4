# State larger than memory

## The problem

A job whose state is four times `--memory` should stay within the limit and take at most 1.5 times
as long. The state is about 30 bytes a voxel: two volumes (8), the dual (6), the data term (4), the
planes (9) and the kernels (4). Volumes are only ever used by rows. The planes are used by rows in
the z transform and by planes in the exchange, and they alone are more than a quarter of the state.

## Options

CPU milliseconds for each MB that is read, changed, written and dropped, from a probe on ext4:

| Way | CPU ms/MB |
|---|---|
| A mapped file in 4 KB pages | 1.5 |
| A mapped file in 2 MB pages | 0.27 |
| Direct I/O, 128 KB a call | 0.85 |
| Direct I/O, 4 MB a call | 0.05 |

**Volumes are mapped, in huge pages.** They stay ordinary arrays, so saves, halos and the writer need
no second path, and code that forgets to announce an access is over the limit but not wrong. Direct
I/O would be cheaper, and wouldn't depend on the kernel having large folios; with it, a forgotten
access would be a crash.

**Planes can't be mapped that way**: a few rows of every plane touch every huge page. Three ways:

| For the planes | Result |
|---|---|
| Map them in small pages (the first version) | 2.1 CPU s and 3.7–5.1 s for an iteration's passes over 432 MiB |
| Never store them: iterate in batches of planes that fit | Not built. It was the plan until the z transform became an FFT, which costs as much for half the planes as for all |
| **Store them in bands of rows, with direct I/O, and exchange a group of planes at a time** | 0.5–0.6 CPU s and 1.0–1.4 s |

(`experiments/paging_planes.py`, on two cores of a busy machine.) The spectra and sinograms of the
set-up have the same two access patterns, and use the same code.

Windows of a tenth and of a fifth of the memory gave 3.7 and 4.0 s an iteration at 768²×192: larger
windows mean fewer calls, but leave less of the planes in memory. A tenth stayed.

## The target is missed

The limit holds and the volume is the same to the bit, but the time is over 1.5 times; the figures
are in `docs/performance/state.md`. The cause is arithmetic. An iteration reads 43 bytes a voxel
from the disk and by count writes about 35, and computes for 18 to 25 ns a voxel on one core. So **each
core wants 3 to 4 GB/s**, a whole fast NVMe drive, and the paging's own CPU time comes on top.

Fusing the gradient step with TV would save 8 of those bytes, and fusing the next z transform 4 more.
Neither changes the picture, so neither was built. Offloading lets a job finish; more nodes make it
fast.

## What went wrong

- The first plan gave every core its scratch whatever the limit. For the everyday slab on 16-core
  nodes that made the least memory 17.6 GiB, more than the whole state. An offloaded job waits for the
  disk anyway, so a tight limit now means fewer threads, and the least is 1.5 GiB.
- Measured against the plan, a node was 5% over its limit with everything in memory: exchange buffers
  hadn't been counted, and each thread's heap kept 20 MB that it had freed. With stripe removal it was
  up to 27% over, because importing the filters' libraries takes over 100 MB.
- The cache is off when the planes are on disk. Its hits stay in place in the planes, and checking
  them would mean reading them once more.
