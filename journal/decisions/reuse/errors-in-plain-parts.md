---
summary: Nothing tells a risky plain part from an ordinary sample, and no scheme leaves the curve of error against hits by much, so the limit was halved for all
status: stands
release: 0.4.0
---
# Errors in plain parts

## The problem

In a plain part beside strong features, the cache changed features far under the noise by up to 23%. Two samples show it: *beads*, with features of 0.3%, and *layers*, with 0.05%.
The exact solve's clutter there is 5 to 20 times the true contrast, so a feature fails where that clutter happens to cancel, and one scan's worst feature says little.
**E** below is the root mean square change of contrast at hundreds of places, in percent of a quarter of the true contrast. Under about 2.5, no feature fails.

## Where the errors come from

| E, with only | Beads, 128 | Beads, 448 | Layers, 96 | Layers, 448 |
|---|---|---|---|---|
| 16-bit codes | 0.03 | | 0.1 | |
| Hits | 2.9 | 4.8 | 18 | 33 |
| Streamed rounding | 1.1 | 3.2 | 4.0 | 14 |
| The narrow state, as it was then | 0.9 | 1.4 | 14 | 14 |

- **It is no lag that later iterations could repay.** Hits in the last ten iterations alone give as much as all together, and any earlier twenty a quarter to a half. An exact end of seven iterations left the layers 87% of their error.
- **It is stiff modes at the edge of stability.** A fixed life of three diverges even on the softer 60% of the planes. The planes from a tenth to half of the way up give most of the error.
- **The narrow state has no one cause.** On the layers, the held inputs gave about 10, the dual 6, the volume and the momentum 3 each, and the gradient 2.5.

## What failed

| Idea | Result |
|---|---|
| A limit from the iterate | It has nothing to tell apart. The median error over the body is 2e-5 to 3e-5 of its density in both samples, and 4e-5 to 1e-4 in an ordinary matrix, chip or board. The matrix and the board are nearly as plain |
| Repaying each life's lag at the next miss, over one to four iterations | 0.9 to 1.5 times the error at the same hits, or worse |
| A separate debt, paid off by 10 to 30% a life | The same curve |
| A lead from the input's present velocity | Half the error on small beads, and none less elsewhere |
| With its acceleration too, which needs two more volumes | 1.6 times less at best |
| Lives that resist change, planes that take turns, or exact low planes | The same curve |
| Two searches over nine constants, on six to eight scans | 1.3 times less |

The first five ran in an emulation of the plane stage.

## What was done

| Change | Gain by itself |
|---|---|
| The lead is half an iteration's change after any hit, in place of 0.85 of the lag | Up to 1.5 times less error where lives are two. Longer lives are more stable |
| A hit's weight grows with the square of the iteration | With a like lead, at 448 pixels: E 4.8 → 2.8 and 33 → 19, at the same hits |
| From 256 pixels on, the limit is at most 0.1 of the densest shade, not 0.2 | A third of the limit gave 2.5 times less error for 3.5 points of hits |

Smaller grids keep 0.2. They would lose 2 to 6 points, and are solved exactly by default.

## What is left

**The bug is smaller, but open.** These are twelve fresh scans of the beads at 256 pixels, stacked and streamed:

| | Hits | E | Worst feature | Scans over 10% |
|---|---|---|---|---|
| Before | 52, 51% | 8.7, 9.1 | 18, 26% | 7, 7 |
| Now | 53, 52% | 8.3, 9.5 | 14, 19% | 2, 6 |
| Now, streamed with a wide state | 52% | 8.2 | 13% | 2 |

The gain is far less than at 448 pixels, and is used up because this sample now keeps its narrow state, as regular chips do. The views' measure of markers doesn't tell them apart: it is 12 here, and 9 to 18 for chips.
A limit of 0.03 and a wide state leave an E of 4.4, with 46% of hits.

Features of 0.05% need a tenth of the layers' error. At 448 pixels that takes a thirtieth of the limit, which leaves 40% of hits, and also a wide state and two more bits on every code.
No view or iterate shows such features, so every scan would pay that, and miss its targets for hits and bytes. Features of 0.01% would then still fail.
