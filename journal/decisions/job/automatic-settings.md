---
summary: A solve has settled when its step has shrunk to 45% of the 20th, and the TV weight is a multiple of the one that predicts a small copy's held-out views best
status: stands
release: 0.6.0
---
# Choosing the iterations and the TV weight

The goal for both together was to come within 5% of the best weight's error, in a median of at most 45 iterations.
The error is that of the volume less each slice's mean, and the best weight is that of 0.5, 1, 2, 4 and 8 after 80 iterations.

## A first study

Ten simulated scans of 384²×48 with 288 views, at 500 and 20,000 photons.

| | Chip | Tissue | Particles | Board | Solder |
|---|---|---|---|---|---|
| Best weights | 2, 4 | 2, 1 | 2, 1 to 2 | 2, 4 | 8, 4 |

A constant 2 was within 9% on nine, and 1.5 times off on one. With every sixth view held out, a copy binned by 2 chose 1 for seven, 2 for two and 8 for one. Binned by 4, it chose 0.5 to 1 for eight and 2 for the solders.
So it chooses about half of the best weight: views don't see the missing cone, and binning lowers the noise. Adding noise back did not help. Ramp-weighted residuals did better than plain ones.
At the best weight, the error came within 5% of its final value after 20 to 80 iterations, with a median of about 55.

## The weight

The constants come from 18 scans of 256²×32: those ten, two wide, two untilted, and one each offset, blurred, with fringes and at 45°.
The copy's weight is the bottom of a parabola through its held-out misfits. Cells are the mean error over the best weight's, and the worst over the default's.

| Times the copy's weight | 1.5 | 1.75 | 2 | 2.5 | 3 |
|---|---|---|---|---|---|
| Binned by 2 | 1.058, 1.15 | 1.043, 1.21 | 1.046, 1.24 | 1.067, 1.29 | 1.095, 1.32 |
| Binned by 4 | 1.165, 1.35 | 1.107, 1.20 | 1.066, 1.13 | 1.032, 1.22 | 1.033, 1.26 |

We took 1.3 times the root of the binning, and let it grow no further beyond 4, where the copy's noise is mostly under the floor that TV's scale has anyway.
The worst near those factors is tissue at a high dose, whose texture TV flattens. Its copy prefers the same weight as a chip's does.
A wide chip of 192 columns chose 0.67 and was 9% worse than the default, so no weight is under 1. Only the scan with fringes had done best under 1.

A plain wide plate with few inclusions chose the most, 6, and had 1.5 times the error that 2 gives: its copy's misfits at 2 and 4 differ by 0.25%. Misfits are now multiplied by their weight to the power 0.02, and the 1.3 became 1.4 to match.
Four such plates then get 2.1 to 3.1, and the errors of the benchmark's small scans moved by at most 0.01.

The measured tooth of TomoPy chooses 5. At full resolution its held-out misfit is 0.1288 at a weight of 1, 0.1225 at 2 and 0.1245 at 4.8. The rings go, and the thinnest crack is fainter.

The command chooses, before it stores the job, so nothing else needs to know of `auto`. It therefore examines the axis itself, and its copy lacks the shifts of `--align` and the stripe filter.
The checks of the misfit skip weights over 3, which would have let a scan that nothing explains pass by choosing a strong one. So they judge a chosen weight as the default.

## The end

At weights of 2 and over, the step's relative size levels off at 2 to 7 thousandths, so no fixed size marks the end. We took that for jitter from TV's inexact step, and meant to compare
with a sketch of the volume some iterations earlier. That was wrong: successive steps have a cosine of about 0.95, and eight of them move the volume eight times as far. So the step's size, which every save has, says as much.

Each rule ends 12 iterations after it fires, which a cached solve [needs](steering.md). An exact solve takes them too, so both have one rule.
Cells are the median iterations, and the mean and the worst error over that of 80 iterations. The rows with a share of the 20th step also had the first row's rule, which only ended the fastest scans sooner.

| Rule | Weight 1 | Weight 2 | Weight 4 |
|---|---|---|---|
| The step times its number has fallen to 0.5 of its peak | 77: 1.00, 1.03 | 100: 1.02, 1.18 | 100: 1.03, 1.36 |
| To 0.8 | 64: 1.03, 1.45 | 63: 1.00, 1.06 | 64: 1.01, 1.17 |
| The step is 0.4 of the 20th | 62: 1.02, 1.14 | 62: 1.00, 1.06 | 66: 1.00, 1.17 |
| 0.5 | 55: 1.03, 1.24 | 54: 0.99, 1.12 | 58: 1.00, 1.12 |
| 0.6 | 50: 1.05, 1.29 | 48: 1.01, 1.20 | 48: 1.00, 1.13 |

We took 0.45 alone. A median of 45 would cost too much: with the chosen weights, 45 iterations leave a median of 1.08 times the best error, and 1.42 on a chip at a high dose. The missing cone fills no faster.
Thick slabs gain for longer. At 512²×128 and a weight of 2, four scans ended after 40 to 70 iterations, with 0.87 to about 1.14 times the error of 80.

An offset scan's steps reach their plateau later. One of 192 columns ended after 54 iterations with 1.22 times the default's error. Offset scans now compare with the 30th step, and that one ends after 71 with 1.05.
With that, the worst of the 18 scans has 1.07 times the error of 80 iterations at a weight of 1, and 1.09 at 2 and 4.

A solve that may make 120 iterations plans its errors for those. Ended after 35 or 55, features of 300 millionths at the worst spots changed by at most 3.0% in 27 scans, against an exact solve of the same length
(`python -m benchmarks.reuse.worst_spots --route auto --iterations 35 --size 128 --slices 32`). Hardly any plane hit in them, so this tests rounding.

## On new scans

[The benchmark's](../../../docs/performance/solvers.md#automatic-settings) scans had no part in the constants, but for the least weight and the offset scans' rule. Of its 17 small ones, 15 are within 5% of the best weight's error, in a median of 55 iterations.
So the goal of 45 is missed. Larger scans take longer to settle, and the chip of 768 columns chose 2 where 4 was best. Tissue of that size chose 3 and had 1.01 times the best error after 79 iterations, against the default's 1.94; that was before the lean towards weak weights.
Most chosen weights are over 1, where the cache is [too risky](../../bugs/reuse/strong-tv-moves-faint-features.md), and where faint features lose contrast. Both are reasons why `auto` is not the default.
