---
summary: Behind a wide tilted sample the nodes fit each view's offset together with a coarse volume, in place of rules that told beams from plates
status: stands
release: 0.4.0
---

# Fitting the beam behind a wide sample

Since 0.6.0 the fit runs [only under `--beam changing`](asking-about-the-beam.md), and the rules under "Steady scans" and on leans and windows are gone.

**The problem.** With no air in view, screening guessed from the frames' brightness whether a beam or a plate had changed. Five bugs had each added a rule, and still 32 of 72 changing beams left a plate's structure over 20% off.
Both causes add one number to a view, and both harm the volume, so they need not be told apart.

## Options for the fit

The offsets' error, in percent of the mean attenuation, on 32 wide plates (even, patchy or stepped; 19° to 30°):

| Fit | Median | 90th percentile | Worst |
|---|---|---|---|
| Give every view the same mean | 0.90 | 3.1 | 6.2 |
| The same, within the ellipse that shows a disc about the axis | 0.44 | 2.9 | 3.4 |
| Three rounds of the margin's coarse solve, each taking the mean residuals | 0.21 | 1.7 | 5.2 |
| The same, within that ellipse | 0.34 | 2.8 | 3.2 |
| One solve by conjugate gradients that ignores each view's mean, with SIRT's scaling | 0.11 | 1.6 | 2.3 |
| **The same, without that scaling** | **0.11** | **1.3** | **1.6** |

Alternating stalls, because each solve absorbs the last round's error. SIRT's scaling lets cells that few views see explain those views' offsets. Twice the columns (32) or iterations (40) gained under 0.05.
Letting layers change apart as readily as together changed nothing on the plates, but raised the 90th percentile from 1.3 to 3.0 on 14 varied scans. Forbidding it gave 1.8. A tenth was used, [until spare slices showed its harm](../../bugs/screening/spare-slices-gave-a-steady-beam-false-gains.md).

The solve sees the margin's 49 views. Other views get the mean that is interpolated between those, which was as good as projecting the volume for each. So a frame costs one mean and one addition.

## Steady scans

Layers that slope against each other give exactly a cosine of the angle. So the plain fit, which spoilt none of the 72, raised one steady patchy plate's error from the truth by 57%.
The fit is now weighed against what the sample could feign: its cosine against the shadow of the layers' differences, and the rest against the misfit.
Sixty steady patchy plates gave at most 0.35. The correction fades in from 0.33 to 0.4, so that nodes whose last digits differ can't disagree, and most steady scans stay the same bit for bit.
Comparing the misfits with and without offsets told them apart about as well, for three more solves.

## The constant

The fit leaves one constant open, which sets the mean density.

- The mean of the first three views lagged a quick decay by 1.4%. One view is used for each group of flats: the one nearest to a line through its neighbours, since the first may have flickered.
- Behind a window that turns, that view may be the thickest, and steady scans' errors rose by up to 32%. Taking the mean offset still left 12%. The least one lowers them by 9 to 16%.
- A steady plate that leans read up to 5% off. It now keeps the mean offset, unless the flats were taken where it is thinnest, as for a sag.

These two cases are all that is left of telling plates from beams, and they can't change the structure.
Those leans were imitated by offsets. On 8 plates that truly lean by 0.5°, the error from the truth didn't rise. At 2° it rose by 3.3 to 4.6% in 3 of 8, whose offsets were also those of a sag, a decay or a rise.

## What the old rules did that this doesn't

- Untilted, a sound rod got gains that were 11% off, so the fit needs `--beam changing` there. A sample that nearly fills the detector would have lost its correction, so air now also counts in the outermost 2% of the columns.
- The nodes see only the chosen projections. If those differ from the views beside the flats, the run asks, where it used to follow a smooth drift.
- Trials and `info` don't fit the beam.

In the end none of the 72 is spoilt or stopped, and 5 have their density over 5% off, against 8. `benchmarks/changing_beam.py` gives [the current figures](../../../docs/performance/files.md#a-changing-beam).
