---
summary: Page the state in bands of rows, by direct I/O
status: stands
release: 0.1.0
replaced: Its routes, by [one-path](../iteration/one-path.md)
---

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

(`experiments/iteration/paging_planes.py`, on two cores of a busy machine.) The spectra and sinograms of the
set-up have the same two access patterns, and use the same code.

A band on disk is several windows of rows, and a group's short transfers go to the kernel in one call
(Linux's asynchronous I/O). On a virtual disk that moves about 3 GB/s in long transfers:

| Transfers | GB/s | CPU s/GB |
|---|---|---|
| 64 KB, a call each, from 8 threads | 0.24–0.58 | 1.8–2.6 |
| 72 KB, 128 to a call | 2.1–2.3 | 0.11 |
| 36 KB, 128 to a call | 1.2–1.3 | 0.27 |

Reading one window ahead moved 2.7 to 3.3 GB/s in a probe of the pager; two ahead, 3.2 to 4.6; one ahead
with twice the threads, 3.0 to 4.5. It now has both.

## Threads by phase

One number of threads, sized for the set-up's scratch of a dozen planes, left one core for 768²×192 in
430 MiB. Passes over rows need hardly any scratch, and a convolution a fifth of the set-up's. Each phase
now has its own count, and an offloaded job ends the plane threads before each pass over rows, so that
windows and scratch take turns with one share of the memory. Without a limit, the set-up's scratch and a
staged save are no longer counted together: the everyday slab asks for 27.7 GiB, not 34.5.
The data term is as a rule saved alone, so room to stage it with the state went too: 25.9 GiB. Of that,
6.4 serve only the set-up's threads and staged saves, so `plan` also prints the 19.5 without them.

## The time is the disk's

An exact iteration moves 73 bytes a voxel by count, so **each core wants a fast NVMe drive of its own**.
The first target, 1.5 times the time in memory, is missed for that reason. The gradient step and TV share
one pass. Fusing the next z transform too would save 4 of those bytes in the exact solve, and was not
built: the cached solve can't know its misses until the pass has ended.
[Entries on disk](entries-on-disk.md) bring a cached iteration to 46.

## Keeping the disk busy

We had believed that the disk set the pace. A profile of 768²×192 in 430 MiB showed the solver's thread
waiting for it in about 4% of samples, with 1.3 cores busy. A window is 7 rows, and each had five rounds
of handing work to threads: the step took 0.86 s on three threads for about 0.45 s of arithmetic.

Seconds for 8 iterations of misses only, one run each, on 32 quiet cores and a disk of 4.7 GB/s:

| Design | Step | Forward | Planes |
|---|---|---|---|
| Before | 9.8 | 2.3 | 7.8 |
| **TV beside the next window's gradient step, a thread each; longer forward windows; `rounded` entries** | 6.0 | 1.5 | 7.4 |
| The same, with pages made writable as they are read ahead | 6.6 | 1.5 | 8.0 |
| That, with both stages shared among threads | 6.6 | 1.5 | 7.5 |
| That, with TV alone shared, and 70% of the room for windows and threads (7 MiB over the limit) | 6.6 | 1.9 | 13.9 |

The step now runs near the disk's rate. Entries that the transforms read and write as they are spare
two conversions, but the planes gained little: we suspect their short transfers. Side by side, 60
iterations took 108 s cached, 168 s exact and 310 s with 0.1.0, so three times is just missed. On five
cores and a disk shared with other work, runs of the cached job took 124 s before and 135 and 186 s after,
so no gain is shown there.

Ways to move fewer bytes (`python -m experiments.iteration.fewer_bytes`, serial solves at 128²). None is in the
offloaded path, so their savings, of about 43 bytes a voxel, are by count:

| Way | Saves | Measured |
|---|---|---|
| The last step in 16 bits in place of `ahead` | 2 | No added drift |
| **The same in 8 bits, all in memory** | 5 | At most 0.08% in the sample, and 0.5% of contrast. The best next step |
| The dual in 8 bits | 6 | Contrast in faint tissue is 27% off, where 10% is the limit |
| The data term in 16 bits | 2 | 1.98% drift in a faint sample, where 2% is the limit |
| Compressing the dual | 0.5 at most | LZ4 leaves 98 to 99% at 1.8 GB/s, and Zstandard 96 to 99% at 0.4 |
| Making foreseen misses during TV | 2 | On the chip, the last two steps' misses are 76% of the planes, and name every miss in 0 to 4% of steps |

Passes in alternating directions were not built: the plane threads take over the windows' memory between
passes, so no window is left to use again. The agent and the cache process hold only 27 and 23 MiB.

## What went wrong

- The first plan gave every core its scratch whatever the limit. For the everyday slab on 16-core
  nodes that made the least memory 17.6 GiB, more than the whole state.
- Measured against the plan, a node was 5% over its limit with everything in memory: exchange buffers
  hadn't been counted, and each thread's heap kept 20 MB that it had freed. With stripe removal it was
  up to 27% over, because importing the filters' libraries takes over 100 MB.
- The leader was 86 MB above its peer, in the heaps of the threads that had examined the scan. The
  allocator was told to return freed arrays only afterwards, and `malloc_trim` got back a fifth of it.
- A test found 22 MB resident where 20 were allowed, once, under load. A read-ahead could end after its
  rows had been used and dropped, which left them in memory until the next pass. Use now waits for it.
