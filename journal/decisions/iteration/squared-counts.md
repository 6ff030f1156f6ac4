---
summary: A narrow volume holds square roots, and held inputs lie on a grid; that halves the narrow state's error, so regular chips stay narrow
status: stands
release: 0.4.0
---

# A finer narrow state in the same bytes

## The problem

The regular chip of 1024²×256 took 9% longer than on 3bf9bc0. Its peak is 26 times its body's density, and [the limit](../../bugs/reuse/small-markers-in-a-narrow-state.md) was 20.
So it widened at step 9: new kernels, fresh memory, a start without hits, and twice the bytes for 71 iterations.

## Options

The figure is the root mean square change of 132 faint features in line with beads, over their true contrast. The state was held narrow throughout.
The first two scans have 256 pixels and features of 1%, the third 128 pixels and 0.3%.

| Peak over body | 55 | 118 | 57 |
|---|---|---|---|
| As it was | 4.7% | 9.6% | 9.1% |
| **The volume's counts are unsigned square roots** | 1.3 | 2.8 | 5.2 |
| That, with the momentum's as signed roots | 1.1 | 2.3 | 5.6 |
| That, with kernels of 32 bits | 1.5 | 2.7 | 5.8 |
| That, with convolutions in whole floats | 1.4 | 2.7 | 5.2 |
| That, with held inputs of 32 bits | 1.1 | 2.0 | 3.2 |
| **That, with held inputs on a grid** | 1.3 | 2.2 | 3.7 |
| Both, with a dither for the volume | 1.2 | 1.9 | 3.5 |
| And for the momentum | 1.0 | 2.8 | 3.9 |
| Both, with new entries at step 20 | 1.1 | 1.8 | 3.0 |
| A wide state | 0.2 | 0.4 | 2.0 |

- **Square roots.** A volume with a floor at zero wasted its sign bit. Roots of 16 bits are as fine at the line's peak as before, and √R times finer at 1/R of it.
  A negative unit marks such a line, so earlier saves load unchanged. Without the floor, counts stay signed and linear.
- **The grid.** A node added each code to its 16-bit held input and rounded the sum, but the total of the results followed the codes alone. So the two drifted apart at every miss.
  The held unit is now a power of two, and codes are multiples of it, which leaves nothing to round.
- New entries remove the total's early roundings, but cost up to 4 points of hits and another reading of the data term. Not taken.

## The limit

Means over 12 scans of 128 pixels, and over 6 of 256:

| Peak over body | Narrow, before | Narrow, now | Wide |
|---|---|---|---|
| About 19 | 3.0 and 0.84% | 1.7 and 0.51 | 1.2 and 0.48 |
| About 29 | 4.4 and 1.31 | 2.1 and 0.62 | 1.5 and 0.54 |

So a limit of 30 now lets through less than 20 did. Regular chips read 25 to 29.

We first gave every scan 30. One scan of beads that used to widen then changed a feature by 16%. So 20 stays wherever [the rule](../../bugs/reuse/features-under-the-noise.md) expects features under the noise.
Telling chips from beads by the share of the mass in dense parts failed: 17 to 23% against 1 to 16%, by the size of the scan.

An independent test, run by a model, then found two wide plates with dense wires at 15%, which had been at 3 and 8%. One had 150 iterations, and the other strong TV at 300 photons.
Widening had hidden the dual's rounding from them. So 20 also stays for wide samples, longer solves and strong TV.

## Seconds

The regular chip now takes 26.1, 23.3 and 22.8 s on 32 cores, in turn with 36.7, 31.1 and 31.0 for 3bf9bc0. It took 32 to 35.
Asking for a line's form at every vector made TV 32% slower on one core with AVX2. With a loop for each form it is about 5% slower.
The simulated chip's iterations are 1.23 times as fast as 3bf9bc0's, [as before](the-limit-on-32-cores.md).
