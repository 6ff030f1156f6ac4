---
summary: Check the given tilt, and ask for an axis that the scan doesn't show
status: stands
release: 0.2.0
---

# Checking the tilt, and asking for the axis

This replaces the fallback to the middle column in [Judging a geometry without solving](misfit-without-a-solve.md)
and [The axis of a lattice](axis-of-a-lattice.md).

## The problem

A scan taken at 30° ran at 20° with exit status 0, and its correlation with the truth fell from 0.94 to 0.21.
An axis that the scan didn't show became the middle column, printed as if measured. And a sound lattice
at 25 photons a pixel was refused for the order of its frames.

## The tilt

These were weighed from earlier measurements, and only the last was built.

| Option | Why not, or why |
|---|---|
| A small solve for each tilt | 0.1 to 1.5 s each, and it [lost to the views' agreement](misfit-without-a-solve.md) |
| The trial's two half volumes | Best for faint scans, but each tilt costs three backprojections |
| **Climb the views' agreement from the given tilt, and from the best of a coarse sweep** | A candidate takes milliseconds. The sweep is skipped if the views already agree well |

That scan now stops with misfits of 0.28 against 0.98, and is told 30.01°. Given 27°, it stops too. A tilt must
gain three times as much to stop a run as a roll must to be used. [Rates](../../../docs/performance/geometry.md).

Each measurement is a task that gives the same numbers on any node. The first eight nodes hold the
small copy and share the tasks, and the leader only chooses the next ones.

### Faint scans

Two thirds of the tilt gave a wrong volume without a stop on 4 of 53 scans (77000 to 77059), and a86eac3 stops none of
them. We had guessed that they showed only noise. But in scan 77035, whose views agree by 3 standard deviations, the
structure comes into focus by 22 at the true tilt, and by 6 at two thirds. The focus uses every pair of views, about one axis.

So where the views barely agree and the axis is known, six more tilts are tried, from 0.58 to 1.73 times the sine:

| The scan | Measure | What misled it, and is now left out |
|---|---|---|
| No end of the shadow in view | The focus, which must be 2.3 times as strong | Plain outlines focus best under wrong tilts |
| An end in view, and a slab given | A [plate](asking-for-the-slab.md#the-rim) in the slab, against any rings under the given tilt | A ball passed for a plate at 78° |

All four now stop, and 52 fresh scans (82000 to 82059) leave no wrong volume. The suggested tilt was within 1.1° on 19
of 22 scans, and 3.8° off at worst. It costs up to 0.4 s of CPU on these small scans, and only on such faint ones.

Three of the 53 still pass, with little harm. Without a slab, a round rim is not used, since a flatter or rounder
sample casts the same shadow. A scan given no tilt at all is not tried this way: 5 of 53 stay wrong.

## The axis

An axis is used only where its peak clearly leads the next, or the outline shows it. Otherwise the run
asks. That retired the search for specks (`experiments/scans/specks_under_the_noise.py`), whose only
use was to decide when the middle column was safe.

## Lattices and the order of frames

A lattice flares up in the few views that line up with it. That passed for a seam between runs of frames,
and for pairs of views that stand out as shuffled ones do. A seam now needs ordinary steps on both
sides, and the closest few pairs are left out.

## Untilted half turns

Only their two ends face each other, so everything rests on one pair of views. Layered scan 72007, a wide
lattice, got an axis 10 columns off. We then examined 332 such scans from seeds 100000 on, rich in lattices:

| Fault | Scans | Change |
|---|---|---|
| A lattice's false peak leads | 72007 only | The peak must be 6.5 times the scatter among other axes. About 20 right axes of 220 are asked for instead |
| A noisy peak replaced a right centre of mass, and was 1.3 to 1.9 columns off. Twice the true axis was refused | 4 | It must lie within two of that estimate's standard errors, not within 2 columns |
| A tilt of −3.5° was invented, with misfits of 0.47 against 0.52 | 1 | Under 4°, a tilt must fit far better |

The false peak was at 4.1 times the scatter, as were several true ones, so no lower limit parts them. One noisy
scan, whose centre of mass is itself 1.1 columns off, is not mended.

## Bare outlines

The views' agreement and the focus take a bare outline for structure, and stopped 26 of 400 sound plain shapes
(`benchmarks/plain_scans.py`, 20000 to 20399). A change had to keep the stops of wrong geometries.

| Change | Sound scans freed | Stops lost |
|---|---|---|
| Over an arc, a tilt or roll 10° away must double the agreement | 10 | Several plain shapes at two thirds of their tilt, which had been told the right one. Not kept |
| **The same, for a tilt only if it is 25° steeper and agrees under 0.7** | 9 | Only on shapes whose true geometry had stopped too |
| **A cut, coarse outline with an end in view needs overwhelming evidence for no tilt** | 4 | The same. A looser limit lost a faint pillar (83294) |
| A bare rim needs 10% of the slab's energy outside, not 4% | 5 | 2 of 92 with half the slices. Not kept |
| The same, only where a plate fits in the slab | 5 | None of those, but 2 of 93 fresh ones, for one freed. Not kept |

| Seeds | Stopped before | Now |
|---|---|---|
| 20000 to 20399, which chose the limits | 26 | 13: 8 for their slab, 4 for their tilt, 1 for its roll |
| 21000 to 21399, looked at once (one has no shadow, and can't be made) | 24 | 18 |
| 22000 to 22399, which chose none of those limits | 27 | 22 |

So most of the gain doesn't carry over. No verdict changed for the mistakes of scans 77000 to 77059 and 82000 to 82059,
or for sound scans 76000 to 76199. Our untested guess at the cause over an arc is the mean view that is subtracted.

## Frames on their side

With a horizontal axis no geometry fitted, but the centre of mass still counted as a found axis, and the volume was
garbage with exit status 0. Sound faint scans need that centre, and their views agree no better. So where the views barely
agree, or prefer another geometry, 24 of them are compared with rows and columns swapped. If that fits far better, the run stops.

Of those 120 scans, transposed, 41 stopped before, all for another cause. Now 108 stop, and 95 are told this one. The
other 12 go on; most are too faint for 24 views. Cut plain outlines are not tried, since a tube (22004) passed for one on its side.
