# Drift on weak structure and on few angles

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

## The price

The 34 ordinary scans of the drift benchmark went from 55.8% to 53.9% hits at 128 pixels. Plates with 1%
structure get no hits at all. `python -m benchmarks.reuse.drift --hard` runs the hard scans.
