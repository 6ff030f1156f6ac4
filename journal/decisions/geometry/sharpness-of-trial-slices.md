---
summary: Rank trial slices by how sparse their gradients are
status: stands
release: 0.1.0
---

# Which trial slice is sharpest

## The problem

`try` and `try_lamino` must suggest a candidate. The usual focus measures, variance and gradient
energy, found the axis of chip and particle phantoms and then picked the far end of the range on
tissue. The slices showed why. In laminography a wrong axis or tilt doesn't only blur the slice: it
brings in rings from other depths, and if those hold more contrast than the slice itself, the wrong
slice has more energy than the right one. Over half a turn of plain tomography there is a second
reason: a wrong axis only changes phases, so energy hardly moves.

## Options

`experiments/scans/sharpness_measures.py` runs 42 searches; a search is right within half a pixel or degree.

| Measure | Seeds from 300, width 224 | From 400, width 384 |
|---|---|---|
| Least total variation | 10 | 8 |
| Least histogram entropy | 23 | 9 |
| Variance | 27 | 29 |
| Gradient energy | 30 | 29 |
| Gradient L2 / L1 | 40 | 39 |
| **Gradient L1 / L½** | 39 | 38 |

Both ratios measure how concentrated the edges are, whatever the contrast. They tie: on the seeds
that chose between them (from 100 and 200) L1 / L½ had 40 and 41, and L2 / L1 40 and 40; on the two
fresh sets above the order is reversed by one. L1 / L½ stays because its warning threshold had been
checked: a peak under 2% above the median, or at the end of the range, flagged all 7 of its misses
on the fresh sets, and 8 of its 77 right answers.

## What failed

- Cancelling noise with the product of slices from even and odd angles missed the tooth's centre by
  43 pixels, and didn't help on tissue.
- The first version scored three scales, because that won on the 44 searches it was tuned on (3
  misses against 4). On unseen seeds it lost to a single scale, 38 and 39 against 40: on a slice 224
  wide, the coarse scales blur more than a wrong tilt does. Now only scales at least 256 wide count.
- Scoring only the inner 72% of the field, to avoid edge artefacts, raised the misses from 4 to 7.
  A sample's rim is often its sharpest feature.

## Making the slices

A trial backprojects straight into one slice, so it needs no volume and no cluster. Axes a whole
pixel apart share their interpolation weights, so one 16-lane vector serves 16 candidates. On one
core of a shared machine that costs 0.21 ns for each pixel, angle and candidate, against 2.2 ns one
at a time, which is what tilts must pay.

I expected arithmetic to be the limit, and it is the scattered loads: the one-at-a-time loop takes
0.6 ns when its frames fit in the cache. Other tile shapes moved it by a quarter at best, and cost
the axes as much. Taking the nearest detector row halves the loads. It cut the 16-lane loop from 7.9
to 5.0 ns for all lanes, did nothing for a single lane, and changed none of the first column's counts.
