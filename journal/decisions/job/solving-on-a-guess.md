---
summary: Start to solve while the scan is examined, and smaller savings
status: stands
release: 0.1.0
replaced: The guess, by [one-path](../iteration/one-path.md)
---

# The time outside the iterations

Solving on a guess is [retired](#retired). The refill and the smaller things stand.

## The problem

At 512²×128 on 32 cores, 3.3 s of the job lay outside its iterations. A timeline from the command's
first instruction to its exit put the examination first: 1.2 s in which 28 cores waited for the leader.

## Where to examine

| Option | Why not, or why |
|---|---|
| Spread the depths over the nodes, by views | By count each part's result is 4.4 MB, so at 2 Gbit/s collecting them costs about what it saves. Not built |
| Spread them by points | Every node needs all views and repeats their transforms. Not built |
| End the epoch when the guess is wrong | It would count as a recovery, and wait for an election. Not built |
| **Work on a guess, and begin again within the epoch** | Only if the slab is given, since the whole depth may not fit in memory |

The guess had been dropped once, because a wrong one would waste the reading of a large scan. Now the
leader tells the nodes as soon as it knows the axis, and they skip the rest of their frames. Steps
that can't be cut short (the margin's coarse solve, stripes, gaps and the refill) wait for it first.

Simulated scans have their axis in the middle, and real ones seldom do, so both were timed. These are
30 exact iterations on 8 nodes of a quiet 32-core machine, in seconds from command to exit, with the two
commits in turn. They were taken before the change of the next section.

| Case | Before | On a guess |
|---|---|---|
| `--slices`, axis in the middle | 7.78, 6.19, 6.03 | 6.77, 5.58, 5.38 |
| The same on a standing cluster | 7.15, 5.97, 5.52 | 5.52, 5.36, 5.19 |
| `--slices`, axis 3.3 pixels off | 6.82, 6.19, 5.75 | 6.91, 6.19, 5.63 |

So a wrong guess cost nothing, but a right one gained only half of the 1.2 s. The job still waited 0.6 s,
after its fifth iteration.

## Four threads were slower than one

We had taken the examination for 1.2 s of arithmetic. In fact the depths took 0.32 s on one thread, and
0.56 to 0.64 s on four, with 18,000 context switches: each view made dozens of short NumPy calls, and the
threads queued for the interpreter's lock. With a dozen views in each call they take 0.26 to 0.31 s on
four threads, and give the same bits.

## The smallest job

`experiments/job_ends/timeline/run.sh` on 256²×64, with four cores of a shared machine, in seconds:

| Command's imports | Launcher's imports, beside the screening | Submitting | Set-up | Iterations | Writing | Ending |
|---|---|---|---|---|---|---|
| 0.24 | 0.39 | 0.07 | 0.54 | 2.69 | 0.05 | 0.09 |

The imports are spread thinly: NumPy takes 52 ms, h5py 22 ms, and no module of ours 5 ms. The
examination runs for 1.0 to 1.7 s beside the set-up and the iterations, so a job now waits for it after a
third of them instead of a sixth. We also tried examining on one thread, which halves its 1 s of CPU.
Neither change showed above this machine's noise of 0.5 s, and the second was not kept.

In five runs each the job took 3.4 s (3.2 to 4.2), `--no-cache` 3.8 s (3.1 to 4.2) and version 0.1.0
3.4 s (3.3 to 3.5). So no gain is established at this size.

With `--no-checks` and the axis, roll and slab all given, the examination could change nothing, and is
skipped. At 1024²×256 it takes 0.5 s alone on four cores, and the command's screening 0.36 s.

## The refill

An axis a little off the middle of a wide sample, which is the usual real scan, began with 20 exact
iterations. They now go through the cache, as a solve of their own. At 192²×48 on four nodes over
sockets, with the axis 4% off and an exact job that sends 4.8 GB:

| Rough solve | Sent | Drift: chip, tissue |
|---|---|---|
| Exact | 1.36 GB | 0.11%, 0.06% |
| **Through the cache** | **0.50 GB** | 0.17%, 0.06% |

Particles at 500 photons and 7% off drifted by 0.18%, and by 0.47% without TV.

## Smaller things

- The misfit's planes went to their owners and back, though nothing is returned. They now go one way,
  while the volume is written.
- Python's last collections took 0.04 to 0.11 s after the closing lines. Freezing the heap skips them.
- Deleting the saves takes 0.05 to 0.4 s. We held the files open, to free their space in the background.
  The deletion fell to 0.02 to 0.04 s, but the registry writes after it then took 0.1 s, and the queue
  could see less room than there is. It was taken out again.
- Between machines, [more of the set-up overlaps](set-up-between-machines.md).

## Retired

The guess gained 0.6 s, and only with a centred axis, which real scans don't have. That is within the
spread of alternating runs. It cost a second path through every step of the set-up, so it went to
`experiments/retired_routes/solving_on_a_guess/`, which runs at commit a86eac3. The nodes now wait for the examination.
