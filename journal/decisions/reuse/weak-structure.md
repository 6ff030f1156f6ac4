---
summary: Measure errors against the structure, not the whole input
status: stands
release: 0.1.0
replaced: Its cap for faint samples, by [ringing-at-the-cap](ringing-at-the-cap.md)
---

# Drift on weak structure and on few angles

`ringing-at-the-cap.md` lowers the cap for faint samples further, and mends the noisy chip below.

## The problem

A wide, uniform plate with 5% structure drifted 4.2% over the sample, against a limit of 2%, while its
whole drift was 0.05%. Errors were capped at a share of the input's norm, and that norm was nearly all
plate. Once we had such scans, two more faults showed: a faint feature's contrast was off by 169% in a
plate with 1% structure that fits the detector, and by 27% on a chip seen from three angles.

## Weak structure: what to measure errors against

At 192 pixels, shrinking the cap to a tenth still left the wide plate at 2.4%; 0.03 gave 0.5%. Ordinary
scans lose most of their hits at a tenth, so the cap has to follow some measure of the volume.

| Measure, relative to the values | Wide 5% plate | Contained 1% plate | Least of the ordinary scans |
|---|---|---|---|
| Spread about the mean, inside the output | 0.011 | | 0.155 |
| The same over the solved grid, which is all that the cache sees | 0.164 | | 0.226 |
| Mean difference between nearby voxels | 0.063 | 0.126 | 0.172 |
| The same, weighted by the values | 0.028 | 0.024 | 0.128 |
| Its upper quartile | 0.014 | 0.026 | 0.154 |
| **Geometric mean of second differences, weighted** | 0.0055 | 0.0042 | 0.045 |

**Wrong guess:** that removing the mean would do, as the drift limit does. Edges and the margin hold most
of the spread. The quartile separates well but doesn't add up over nodes. The geometric mean is two sums,
and second differences ignore the slow shading of the missing cone. The cap shrinks as the 1.5th power of
it, since a linear rule that is safe for the plate would halve the cap of ordinary tissue.

## Few angles: errors that don't fade

The cap is higher early on because errors fade as a solve converges. With few angles it doesn't converge:
its step stays above the cap to the end, and every iteration lags by the most that is allowed. So where the
step is above the cap, the allowance is cut by their ratio to the power `p`. At 512 pixels:

| Scan: hits, drift, contrast | `p` = 0 | **1** | 3 |
|---|---|---|---|
| Chip, 3 angles | 70%, 0.63%, 27% | 63%, 0.17%, 4.5% | 50%, 0.07%, 0.5% |
| Particles, 6 angles | 70%, 0.47%, 21% | 61%, 0.07%, 0.8% | 41%, 0.02%, 0.1% |
| Chip | 65%, 0.17%, 1.9% | 64%, 0.16%, 1.6% | 61%, 0.15%, 1.3% |
| Chip, plain least squares | 69%, 0.36%, 3.1% | 63%, 0.28%, 2.2% | 48%, 0.24%, 2.2% |

## Weak TV

Without TV, noise stays in the volume and passes for structure. Two faint plates then drifted 2.2% and 2.5% over
the sample. Under a TV weight of 0.3, `recon` now takes 0.3 of the cap, which gives 1.3% and 0.14%. It is a blunt
remedy: a chip at weight 0.1 falls from 58% to 24% hits, and tissue with no TV from 51% to none.

Fresh seeds at 256 pixels then put a faint feature's contrast 11% off with plain least squares, and 13% off at a TV
weight of 0.3. Settings weaker than the defaults now take 0.75 of the cap, which gives 8.9% and 3.8%. Plain least
squares on that chip falls from 60% to 52% hits; 0.6 of the cap would give 4.5% and 41%.

Small scans are cheap, so we then ran the benchmark at 64 pixels on 14 sets of seeds, and looked at every contrast
over 7%. Two kinds stood out. A faint plate with neither TV nor weighting reached 12.6%. With 0.2 of the cap it gives
3.0% on that seed and 7.8% at worst, at about 18% hits; 0.15 would leave 2% hits. A chip seen from three angles reached
9.8% under default settings. With 0.75 of the cap it gives at most 1.4%, and its hits fall from 57% to 47%; half of
the cap would leave 20%. One seed for each kind had hidden how close both were.

## Noise and small dense parts pass for structure

Once planes, near misses and halos were all rounded, we took 13 hard scans of 256 pixels through the real command
in each of its ways. Drift was at most 0.14%, and 1.2% over the sample. But three plates, three times as wide as the
detector, broke the limit on contrast:

| Plate | Share of the cap | One machine | Between machines | Offloaded | Worst with patches |
|---|---|---|---|---|---|
| Chip at 5% | 0.23 | **10.1%** | 8.6% | **11.0%** | 0.5% |
| Particles at 10% | 0.34 | 9.9% | 7.2% | **10.6%** | 0.3% |
| Tissue at 5%, plain, TV 0.3 | 1 | 8.9% | 6.9% | **14.3%** | 0.4% |

**Wrong guess:** that rounding was the cause. Hits alone, with nothing rounded, gave 5 to 9% on the same scans, and
the same drift over the sample within 0.2 points. Our faint plates had been mostly tissue at a high dose, which gets a
small cap. These get a large one. A feature's error is random, 1 to 3% of its true contrast, and counts fourfold where
the exact solve has nearly lost the feature.

| Remedy, on the chip with hits alone | Hits | Contrast |
|---|---|---|
| None | 64% | 7.3 to 7.7% |
| No hits in the last 4, or 20, iterations | 60%, 47% | 8.7%, 6.6% |
| A quarter of the allowance in the last 30 | 55% | 5.8% |
| 0.6, 0.35 or 0.2 of the cap throughout | 60%, 43%, 15% | 2.9%, 2.0%, 0.5% |

So these errors don't fade, and only a lower cap helps. On the noisy plates it does nothing until it is about a tenth.
That needs a measure that tells them from ordinary tissue:

| At 256 pixels | Five faint plates | Ordinary tissue, contained or wide |
|---|---|---|
| Single voxels | 0.018 to 0.058 | 0.061 to 0.068 |
| Means over 5×5 | 0.016 to 0.028 | 0.047 to 0.048 |
| **Means over 8×8** | 0.012 to 0.022 | 0.040 to 0.041 |

The cap now also falls as the fourth power of the patches' measure under 0.04, down to 0.05. It costs about half a
millisecond an iteration for 128 rows of 1024. Chips, particles, the head and ordinary tissue keep their whole cap, and
wide tissue 0.83, or 0.48 at 512 pixels, where its near misses then take 4 bits.
The first two plates fall from 65% to 14% hits, and the third to none. The rule is too wary of
a wide plate of tissue at 60% contrast, which gets 24% hits at 512 pixels and drifts 0.04% over the sample.
A floor of 0.08 may be enough; we did not try it.

It is not a whole cure. Small grids have small patches, and a 5% chip at 1,000 photons still gave 1.5% and 10.3% in two
runs at 128 pixels, and 12% at 64. Grids of up to 64 pixels use no patches, since ordinary tissue measures only 0.023
there. Taking the noise's share out of the patches' measure might work, but would also cut the hits of ordinary scans
at a low dose.

## The price

With the first three rules, the 34 ordinary scans of the drift benchmark went from 55.8% to 53.9% hits at 128 pixels. Plates with 1%
structure get no hits at all. `python -m benchmarks.reuse.drift --hard` runs the hard scans.
