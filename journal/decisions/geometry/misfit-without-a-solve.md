---
summary: Compare geometries by how well pairs of views agree
status: stands
release: 0.1.0
replaced: Its slab, by [asking-for-the-slab](asking-for-the-slab.md); its fallback axis, by [checking-the-tilt](checking-the-tilt.md)
---

# Judging a geometry without solving

Partly retired. "The slab" is replaced by [Asking for the slab](asking-for-the-slab.md), and the fallback to
the middle column by [Checking the tilt](checking-the-tilt.md). The misfit stands.

## The problem

A wrong sign of tilt, a wrong axis or too thin a slab gave a wrong volume and exit code 0. The
sharpest trial slice was within 0.2° of the tilt on only 29 of 94 varied scans. Real data fits the
model too badly for a limit on the misfit, so explanations must be compared. That takes dozens of
misfits, in about a second. Figures here are from scans 0 to 99 of `benchmarks/varied_scans.py`;
[those on the other hundred](../../../docs/performance/geometry.md) were measured afterwards.

## Options for the misfit

| | One candidate, one core | The tilt, on 19 mostly hard scans |
|---|---|---|
| A solve with TV and non-negativity (`experiments/scans/tilt_by_solving.py`) | 0.1 to 1.5 s | 3 within 0.2°; 12 at an end of the range |
| The disagreement of views on the line of frequencies that they share | 5 ms for every axis at once | 7 within 0.2° |

The second is the misfit of the best unconstrained volume, and was chosen. I expected the solve to
win on noisy discs, because their rim is the strongest signal and is the same in every view, so the
shared lines can't use it. But a rim is explained as well by a smaller tilt and a rounder edge, and
the solve ran to one end of the range even at 20,000 photons.

Untilted, only opposite views share anything. A half turn has none, so its ends are extrapolated
until they meet. That gives 295.7 on the measured tooth, whose axis is 295.6 ± 1.

## What failed

- Windowing the views as they were. A level under a window is symmetric about the detector's middle,
  and gave a false axis 13 columns off. Subtracting each row's mean moved the fault to samples with air
  beside them. A running mean does not depend on position, and is used.
- Counting every compared frequency as independent. Pure noise then showed a clear axis in 4% of 420
  trials, and none once repeats were counted. The first test of the order stopped on over a third of
  them, because views of few blocks are alike by chance.
- One set of pairs for all tilts. As the tilt grows its lines move to other frequencies, which drew
  noisy scans towards larger tilts. Drawing pairs for each tilt cut the misses from 16 to 12.
- These changed the 12 to 16 misses by little, or added to them: windows of 2% to 35%, four times as
  many pairs, other bands and weights, taking the noise out of the denominator, and smoothing over
  angle. A mask on the air gave 11, and was not worth its code. The misses that remain have 25
  photons a pixel, or are under 100 pixels wide at a steep tilt, where 0.2° moves the rim by a tenth of a pixel.
  Such scans are now ranked by [two half volumes](tilt-from-two-halves.md).
- Finding a roll in one step. It fell short by up to 8%, so the views are turned and examined again.

## When the views' agreement doesn't show the axis

Seven of the 200 varied scans, all at 25 photons a pixel, showed no clear axis and were solved about
the middle column, up to 29 columns off. Stopping them all would be safe, but most hold the answer.

| Evidence | Needs | Of the seven |
|---|---|---|
| The mean view is its own mirror image | a full turn | 1, to 0.05 columns |
| The centre of mass swings about the axis | air on both sides | 5, to 1.0 columns at worst and 0.25 otherwise |
| A weaker peak of agreement, 5 times the noise | | 1 more |

They are tried in that order, because the flats' noise biases the centre of mass. The last scan shows
nothing that moves, and keeps the middle, 1.4 columns off. So does the measured `k11-18014`,
which at first stopped: it shows no axis, but the middle fits as well as any. Anything else stops.
Whether something moves
was first judged against the noise of single pixels, which took blurred noise for a sample. Now the
strongest patterns must also change smoothly with the angle. The reverse, strong patterns that come and
go at random, names shuffled frames: 192 of 200 when first built, with the noise judged from pixels alone.

A lattice half agrees with itself about many axes, across the whole detector, while a true axis near
the edge has few columns to show. I made 33 such scans (seeds 1000 to 2499). Letting the mean view
rule out a peak left 4 false axes and 3 stops, since a wide lattice's mean view is flat. Also examining
the outer 40% on each side by itself left 1 false axis and 1 stop. Alone, that would have left 2 false
axes that the mean view rules out, so both are kept.

## The slab

Shared lines say nothing about depth, so the slab comes from focus: filtered views are projected back
to every depth in two halves, and the energy of their difference is taken from that of their sum.

With alternate views as the halves, too few angles brought ghosts of periodic samples into focus,
at up to 30% of the real layers' energy. The two measurements that a full turn makes of each frequency
are better halves: the ghosts remain, but their energy swings about zero, so smoothing over depth and
a limit set by the deepest negative swing removes them. A half turn, or an axis near the edge, still
uses alternate views, and errs towards solving more slices.

Mean energy misses two things, so each has a test of its own: a lone grain (the brightest point at
each depth) and the wall of a plain disc (the mean view, which is otherwise removed as rings).
A layer with no structure and no edge in view can't be placed by any scan.
