---
summary: Where the time outside the iterations goes, the small savings that were made, and the command's link as the limit
status: stands
release: 0.4.0
---

# From the command to its exit

## The timeline

Seconds at a9d1fed, from single runs. `experiments/job_ends/timeline/run.sh` made the first two columns, on four cores of a busy machine.
The slab (2048²×512) ran on 16 real machines of 4 cores, which saw neither the scan nor the volume. The last column is reckoned from that.

| Step | 384²×64 | 1024²×256 | Slab, 16 machines | Slab, 64 machines |
|---|---|---|---|---|
| Imports, beside the launch | 0.7 | 0.7 | 1.0–1.5 | The same |
| Screening | 0.3 | 1.2 | 3.5–4.6 | The same |
| Survey | 0.1 | 0.2 | 0.5 | The same |
| Submitting, and the election | 0.1 | 0.2 | 0.7 | At least the same |
| Examination | 0.7 | 0.9 | 3.1–3.4 | With the reading, |
| Reading | 0.1 | 2.2 | 8–11.4 | 14: the command's link |
| Backprojection, and on machines the kernels | 0.1 | 2.8 | 8–8.8 | 2.2 |
| Misfit, beside the writing | 0.2 | 5.3, on a loaded disk | 9–15 | The same: the command's link |
| Deleting the saves, and the exit | 0.3 | 2.7, likewise | 0.9 | The same |

The step's size costs nothing with even angles. A last save is awaited only by a job of a few iterations.

Our first timeline gave the imports 1.4 s, and we began to look for modules to defer. The machine had `PYTHONDONTWRITEBYTECODE` set, so every
process compiled the source anew, which no installed copy does. Run `python -m compileall src` before timing a checkout.

## The limit

Without a shared file system, 5.5 GB of frames and 3 GB of rows cross the command's link, which carried 400 and 350 MB/s. That is 23 s however many
machines solve. [Sending frames during the screening](screening-with-idle-nodes.md) keeps the link busy from the start. After that only fewer bytes help:

| Predictor of a pixel | Entropy, in bits |
|---|---|
| Its left neighbour (today: 11.95 on the link) | 11.91 |
| The frame before | 11.42 |
| Its left neighbour, through the flat | 11.16 |
| Four neighbours, through the flat | 10.84 |

The best would save 1.2 s, and needs a native coder and the mean flat at both ends before the first frame. It was not built.

## Small savings

Each by itself, on busy machines:

| Change | Before | After |
|---|---|---|
| A finished `recon` leaves without freeing its modules | 0.2 s, and 0.46 after `try` | 0.04 s |
| The command keeps freed arrays: page faults in `try` at 1024 | 545,000 | 71,000 |
| The same: the kernel's time in packing 200 large frames | 0.97 s | 0.07 s |
| `try` imports no SciPy | 0.5 s | None |
| `try` ranks its axes and imports Matplotlib beside the backprojection | 1.9 s before or after it | None |
| The contact sheet's pictures are scaled before they are coloured | Not timed by itself | |
| The survey's parts run side by side, and so do the hints at outages in large frames | 0.8 s on one thread, at 2048 | Not timed by itself |

Whole commands on 32 quiet cores, in turn. They include the gains of the iterations since a9d1fed.

| Job | Older release | a9d1fed | Now | Its `--no-cache` |
|---|---|---|---|---|
| 384²×64 | 0.2.0: 3.88, 3.84, 3.54 | 4.34, 3.93, 3.95 | 3.85, 3.71, 3.83 | 4.27, 4.25, 4.21 |
| The same at 1.5 million photons | | | 4.11, 4.00, 4.01 | 4.14, 4.19, 4.05 |
| 256²×64 | | | 3.13, 3.01, 3.11 | 3.18, 2.98, 2.84 |
| 256²×16, which **misses the limit of 1.05** | | | 3.11, 3.05, 2.96 | 2.98, 2.86, 2.86 |
| `try` at 1024 | 3bf9bc0: 10.11, 10.35, 9.62 | 6.12, 6.11, 6.28 | 5.00, 4.96, 5.03 | |

An earlier try at the exit froze the heap, and HDF5 then crashed on a virtual scan. Now the process ends after its threads and handlers, and only after success.

The examination still doesn't overlap the set-up. Once it has the axis, its last 0.35 s can only stop the job, so they could run beside the
reading. But nothing may be recorded before the verdict, and through the command's link the examination is hidden already.
