---
summary: An overlap corrects the motors only in directions in which its scores fall off, and relative tiles get a plane each
status: stands
release: 0.7.0
---

# What an overlap measures

**The problem.** [Matching](mosaics.md) trusted every coordinate of a peak, also along parallel lines.

**The decision.** The overlap's slopes give three main directions. One is measured if the scores fall to half within 6 pixels along it. If they don't, the slopes along that direction are matched, in which the lines vanish and any grains remain. If those give no sharp peak, but correlate by 0.1, a fall of the scores themselves counts once it exceeds a ridge's ripples: 0.005, and a quarter of what the peak lacks of 1. Otherwise the motors stand.
Calling every ridge unmeasured would have left wires with a few grains up to 8 pixels off, which 0.6.0 placed well.
Allowing the whole search for that fall let arcs of 100 pixels' radius slide by a pixel, and a wide tile's search is far longer.
In the fit an unmeasured direction keeps a weight of 0.002 on the motors. Otherwise two overlaps whose lines differ by a degree would seem to measure it.

Rows of three solved tiles of 96²×16, at 10,000 and 500 photons, with motors up to 6 pixels wrong:

| Sample | Mosaics | 0.6.0 | Now |
|---|---|---|---|
| Wires along x, y or aslant, and walls | 8 | up to 4.6 pixels from the truth | within 0.05 across, and at the motors along them |
| Wires with few or faint grains | 4 | within 0.18 | within 0.18 |
| Grains, blobs, bumps, vias and a lattice | 16 | one stopped | the same one, and the others as before |

## Long and slanting features

The fall is read from a spline, since straight interpolation made pure wires seem to fall by 0.009. By the spline, solved tiles of pure wires fall by at most 0.0005, wires within ±3° by 0.012, and those within ±7° by 0.02 to 0.06.
The place is the spline's top: on a slanting ridge the best whole pixel was 2.3 pixels off in 0.6.0, and the top is 0.15.

What failed, on 189 simulated overlaps of wires and arcs at three angles and noises:

- **Believing any slopes that agree,** or a fall of 3% in theirs. Faint slopes correlate best wherever the overlap holds most of them, which moved tiles by up to 15 pixels.
- **Smoothing the slopes along the lines** made that worse, and moved a solved tile of pure wires by 3 pixels.

## Levelling relative tiles

Six tiles of phase. Cells are the mosaic's error, less each slice's plane.

| Each tile gets | Grains | Large pads | A step | Bumps |
|---|---|---|---|---|
| Nothing, as in 0.6.0 | 0.103 | 0.780 | 0.385 | 0.097 |
| An offset | 0.096 | 0.536 | 0.392 | 0.100 |
| **A plane, with slopes pulled to zero by 0.01** | 0.096 | 0.530 | 0.351 | 0.090 |
| The same with 0.0001 | 0.096 | 0.533 | 0.360 | 0.095 |
| A plane for each slice, with 0.01 | 0.232 | 0.583 | 0.590 | 0.193 |

## What failed

- **Levelling tiles of true density,** to take out steps of under 10%. Nothing says which of two tiles is wrong, and the rims' own errors become slopes: 3 of 14 sound mosaics were moved by 4%, 18% and 34% of their mean density. Such steps are still blended, with a note from 3%.
- **Another sample with the same lattice** still passes. Its overlap correlates as a sound, noisy one does, and a perfect lattice has nothing else to compare.

**Tests.** `tests/mosaic/test_joining.py`.
