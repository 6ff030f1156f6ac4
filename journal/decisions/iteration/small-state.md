---
summary: A cached solve keeps 7 bytes a voxel
status: stands
release: 0.2.0
replaced: Its guard, by [one-rule](../reuse/one-rule.md)
---

# A state of 7 bytes a voxel

## The problem

At a86eac3 a cached solve kept 14 bytes a voxel of state, a data term of 4, and entries of about 8 more. The 2048³ cube
needed 6.4 GiB on each of 64 nodes, an iteration moved 72 bytes a voxel through memory, and every save and first touch
paid for all of it. Yet the cached solve already rounds what it sends to 3 bits, and ends 0.2% from the exact volume.
It had no use for 24-bit mantissas.

## Options

| Held | Before | Chosen | What else was tried |
|---|---|---|---|
| The volume `x` | float32 | 16 bits, with a unit for each line | |
| The point where the gradient is taken | float32 | `x` plus a momentum of 8 bits | |
| TV's dual | 3 × 16 bits | 3 × 10 bits in one word, dithered | Rounding to nearest: see below |
| Each plane's last result | float32, one for each plane | **Only their sum**, less the data term, in 16 bits | Results for each plane in 16 bits, which must go through the z transform in every iteration |
| Each plane's held input | float32 | 16 bits | |
| The data term | in memory | read once at a start, then only on disk | 16 bits: it is the one thing that every restart builds on, so it stays float32, and old saves open unchanged |

Keeping the sum, and not the results, was the step that simplified most. A hit then adds nothing and touches nothing.
A late answer is the same addition one pass later. The price is that a damaged entry can no longer be recomputed alone:
a bad checksum ends the epoch, and the job goes on from its last save. That is rare, and a save is never far.

Width is a parameter of one path. The same native loops take either, and `--no-cache` is the wide one with no entries.

## What it costs in drift

`python -m experiments.iteration.small_state 128 61`, with the guard off. Each cell is the drift over the whole volume,
over the sample, and in the contrast of faint features. The limits are 1%, 2% and 10%.

| Scan | Wide | Narrow |
|---|---|---|
| Chip | 0.09, 0.13, 1.1% | 0.10, 0.13, 0.6% |
| Tissue | 0.08, 0.21, 0.1% | 0.08, 0.20, 0.2% |
| Wide chip | 0.10, 0.15, 1.6% | 0.10, 0.15, 4.1% |
| Wide particles at 45° | 0.23, 0.30, 3.5% | 0.24, 0.31, 4.0% |
| Tissue of 5% contrast in a plate | 0.00, 0.26, 0.2% | 0.01, 0.52, 1.0% |
| The same at 1% | 0.00, 0.02, 0.1% | 0.00, 0.61, 1.5% |

Ordinary scans lose nothing. Faint ones do, as 16 bits of the plate's density are only 9 or 10 of the structure's.
`ringing-at-the-cap.md` has a noisy plate on which that broke the limit, and the guard's last change.

## What failed

- **A 10-bit dual that is rounded to nearest sticks.** Where a feature is faint, the dual's change in one iteration is
  under half a count, so it never moves, and TV never acts there. One scan's faint contrast changed by 40.8%. A dither
  that changes with the iteration makes the rounding unbiased: 2.0%. At ten times the TV weight it went from 6.9 to 1.9%.
  The dither is a function of position and iteration, so a resumed job rounds as an uninterrupted one does.
- **Coarse codes in the first iterations** would have saved some of the 5 s that iteration 2 takes on 16 machines. They
  broke the limits on faint samples, whose structure is smaller than the first step's rounding. Reverted.
- **Noise is strong TV in disguise.** The TV weight follows the noise, so a scan at 100 photons is the `--tv-weight 10`
  case with default settings. A narrow state changed faint features there by up to 40%, and a wide one by 16%. Noise
  also passes for contrast in the measure that sets the cap, so such scans now start wide and get a lower cap. That costs
  them hits: 52% fell to 21% at the lowest cap.
- **Rounding hid a step that was too long.** With repeated angles the operator's norm is 1.66 times the estimate. The
  exact solve diverges visibly and restarts. With 2 or 3 bits the unstable pattern stayed in a limit cycle, and 10 of 16
  solves ended 1.7% off with no sign. No threshold could find it, so bunched angles now have their norm measured at once
  (`step-size.md`).

## The guard

Some cases are known before the solve, and start wide: `--no-cache`, a TV weight under 0.3 or over 5, a tolerance under
0.01, and strong noise. Faintness is not known until the volume has some structure. So the solve measures contrast in
every iteration, from sampled lines, and from the tenth step a share under 0.15 widens the state for good. Before the
tenth every sample looks faint (tissue: 0.12 at step 2, 0.69 at step 10), which a first version of the guard got wrong.

A job may therefore have to widen under `--memory`, so the least memory is still the wide state's.

## What it gains

By `nearhit plan`, the cube runs at full speed in 4.0 GiB a node, from 6.4. A save is half the size. The gain in time
can't be had apart from the rewrite around it; `one-path.md` has the sum.
