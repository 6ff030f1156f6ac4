---
summary: Frames and voxels pass the command packed, and are written directly
status: stands
release: 0.2.0
---

# The ends of a job: the command's link, its disk and its start

## The problem

On 64 machines that share no files with the command, the slab (2048²×512) spent 8 s before any node
worked, and 53 to 75 s on writing. The command's link carries about 275 MB/s, so 8.6 GB of float32
need 31 s. Every batch of rows opened a connection, read the registry, filled 64 MB of fresh memory
and synced the file.

Unless said otherwise, times are from `benchmarks/job_ends.py` on an idle machine of 32 cores: twelve
imitation machines, a command with 8 cores behind 2.2 Gbit/s, a 0.9 GB scan and a 1.07 GB volume
(1024²×256), with 4 iterations. They are medians and ranges of three runs in turn.
`experiments/job_ends/commands_link/run.sh` switches each part off. The solver still held float32 then, so the
16-bit rows were made by rounding just before writing, which counts in their time (the switch `16-bit`,
at commit 87bc990).

## Writing

| Through the command | Seconds, with the misfit beside it |
|---|---|
| Before (a86eac3) | 4.07 (4.07–7.06) |
| Float32, packed, direct | 2.88 (2.65–2.90) |
| 16 bits, not packed, direct | 2.11 (2.10–2.23) |
| 16 bits, packed, page cache | 1.90 (1.90–2.05) |
| **16 bits, packed, direct** | **1.70 (1.66–1.87)** |
| The link alone, at 11.2 bits a voxel | 1.37 |

A node sends blocks of about a million voxels, one after another, on a connection that lasts. The
command unpacks and writes each on the thread that received it, so the link, the cores and the disk
all work at once. Each node commits once, and a file is synced only if it has changed since.

Without a limit on the link, a command on 8 cores takes the whole slab from 64 senders
(`ceiling.py`) in 7.1 s (7.0–7.2), or through the page cache in 8.4 (7.8–13.1). The link needs 11 s,
so it remains the limit if the disk writes 0.8 GB/s. A quarter of the slab took 3.2 s as TIFF and
7.0 s as Zarr, so a Zarr volume is limited by the command, and its many short writes.

### How few bits

`packings.py`, on finished volumes and their scans. Bits for each value:

| Way | Chip | Tissue | Wide | Chip, float32 | Chip's frames |
|---|---|---|---|---|---|
| Zstandard alone | 12.8 | 13.1 | 14.8 | 25.5 | 14.9 |
| Byte planes, LZ4 | 13.4 | 14.0 | 14.6 | 26.1 | 16.1 |
| Byte planes, Zstandard | 11.6 | 12.1 | 13.2 | 23.3 | 13.9 |
| **Steps along x, planes, Zstandard with almost no search** | **11.2** | **11.6** | **11.7** | **24.3** | **12.1** |
| Steps along x, planes, level 5 (five times the work) | 11.3 | 11.8 | 11.9 | 23.5 | 12.4 |
| Steps along x and y | 11.7 | 12.1 | 11.8 | 24.5 | 12.3 |
| Steps from the slice or frame before | 11.9 | 12.3 | 13.3 | 23.8 | 12.1 |
| Lossy: one scale for the whole volume | 9.3 | 10.4 | 10.5 | | |

The solver's own 16-bit state, after 80 iterations, took 11.1 bits for the chip and 11.7 for the tissue.
Packing takes 3 to 7 ns for a 16-bit value, and unpacking 2 to 3. I expected a third of the bytes,
since TV volumes look flat. But they are flat only to about a hundredth, and the low byte is noise.
At most 15% of the voxels were zero, and not one page, so sparse files save nothing. I also expected
the frame before to predict a frame, by taking out the pixels' gains. Photon noise is larger.

With a link of 20 Gbit/s and six nodes, packing and direct writes together neither gain nor lose:
9.9 s for the job (9.7–10.3) against 9.6 (9.4–9.9) without them. So there is no switch.

Not built: sending an earlier iteration during the solve, and only its difference at the end. The
disk would still have to write every voxel after the last iteration, which is 7 of the 11 s.

### Through a shared file system

Twelve nodes write the one file themselves, on ext4. The misfit alone takes about 0.75 s.

| Way | Seconds |
|---|---|
| Before | 1.28 (1.27–2.13) |
| Page cache, each strip's write-back started at once | 0.92 (0.90–0.92) |
| Direct | 1.46 (1.34–1.47) |
| **Direct, blocks allocated first** | **0.76 (0.73–0.82)** |

The first and third rows were their cluster's second job, and the others its first. With six nodes
the second and fourth tied, at 1.4 s. Within one process allocating had made no difference, so I had
left it out. It uses `fallocate` itself, which does nothing where `posix_fallocate` would write every
block. Direct writes need lines of a multiple of 128 voxels. No network file system was timed.

## Reading

| Examining, reading and backprojecting, through the command | Seconds |
|---|---|
| Before | 6.44 (6.24–7.39) |
| Packed | 5.68 (5.68–5.78) |
| Read ahead | 5.21 (5.21–5.26) |
| **Both** | **4.75 (4.52–5.35)** |
| Nodes that see the scan | 3.7 (3.4–4.4) |

The examination's own changes are in all rows but the first. A node fetches its range of frames from
the moment at which the examination first reads, and keeps them until the data term is made, in at
most a sixteenth of its memory. Under `--memory` it keeps none.

## Starting

From the command's start until the leader works, with 32 nodes and etcd (`starting.py`):

| Scan | Before | Now |
|---|---|---|
| The slab's 7.5 GB file, in the page cache | 3.64 (3.35–3.69) | 1.53 (1.50–1.56) |
| The same, from the disk | 4.70 (4.44–5.14) | 3.27 (3.15–3.33) |
| The cube's recipe | 5.49 (4.98–5.93) | 4.47 (4.15–4.65) |

I suspected the registry, the queue and the election. For a small scan they take 0.2 s together, imports
0.35 s, and clearing up at the end 0.1 s. The time was in the screening, which reads 33 rows of every
frame: 50,000 short calls. On eight threads, each call handed Python's lock to another thread, and 400
frames took 0.8 s, where one thread took 0.1. One thread alone would be slow on a cold disk. So
threads take turns to read what is in memory (`RWF_NOWAIT`) and wait together for the rest, which gave
0.3 s. Measuring many frames' rows in each NumPy call gave 0.12.

Summing the flats in bands on all cores was slower, 0.33 s against 0.22. A recipe's start is the making
of 40 flats and darks and 16 frames for the survey, over 20 s of processor time. Only the nodes could
do that sooner, and the job's id and size depend on the survey.

## The command's cores and disk on real machines

In two runs of the slab on 16 machines, writing took 24 and 26 s, with the nodes idle.

**A wrong guess.** Rows had just been cut into four bands, each of which waited for a sync of its own, and those took turns. So commits now run beside the sending, and all that wait share one sync.
But a profile showed the disk itself: it took 630 MB/s for 8 s, 300 for 10 s, and next to nothing for the last 10. The command's threads were in `pwrite`, and its cores half idle.

The differences and planes of bytes are now made in C, and from the line before, which vectors can do. Frames are predicted from three pixels of that line. Blocks travel as `[z, y, x]`, and are written from where they were unpacked.

| Nanoseconds a value, on one core of AMD Zen 5 | NumPy | C |
|---|---|---|
| Packing a frame of 2048×1182, and its bits a pixel | 2.9, 11.95 | 1.6, 11.68 |
| Unpacking it | 2.4 | 0.7 |
| Unpacking rounded voxels | 4.3 | 1.0 |

A later run on other machines wrote in 13 s, beside the save of its last iteration. Here fresh blocks took 3.7 s for 6.4 GB, and 2.2 s the second time (`experiments/job_ends/fresh_blocks.py`).
Writing the draft's blocks ahead, during the solve, was not built on so little evidence: it doubles every disk's writes.

A command that takes 2048²×128 voxels now uses 2.2 to 3.2 core-seconds in place of 4.0 to 5.2. Rice's code with a parameter for each 16 to 128 values would have saved no bits: 13.8 to 14.3 a voxel, against 13.9.
