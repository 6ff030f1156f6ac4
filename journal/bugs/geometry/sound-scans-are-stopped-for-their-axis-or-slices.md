---
summary: Small solves would free a few lattices and plain shapes, but let rolls and thin slabs through
status: fixed
release: 0.5.0
---

# Sound scans are stopped for their axis or their slices

**Found by** our own measurements, and counted as a bug in an independent review, run by a model. **Open.**

**How it showed.** Of 220 fresh textured scans, 15 were asked for their axis, nearly all of them wide lattices or faint tissue. So were 42 of 160 plain shapes. Given their axis, 7 of 310 plain shapes were stopped for a true slab.

**Cause.** A lattice agrees about many axes, and a cut outline about none. A bare outline also comes into focus at false depths.

## The axis from small solves

The views' best axis, the mean view's and the middle were compared by the misfit of held-out views. The best was followed to a dip, which had to beat its sides and the other candidates surely.

| Scans that were asked | Freed | Wrong |
|---|---|---|
| 67 upright ones | 13 | One axis was 0.8 columns off |
| 54 further full turns, 32 of them rolled | 7 | Both rolled ones went on without their roll, of 1.1° and 2.4° |

Without the demand for sureness, over a third of the 67 were more than two columns off. The mean view of a cut outline was 0.7 to 1.2 columns off in all four of their full turns where it seemed to show the axis.
Views that can't show the axis can't show the roll either. A question is better than a wrong volume, so neither was taken.

## A veto on the stop for the slices

The stop was to stand only if twice the slab foretold the held-out views better, by 3% of the misfit. That freed 3 of the 7, and lost 2 of 28 true stops of halved slabs.
Three of the 7 and 13 more true stops could not be judged, since the thicker solve is too small or uses other views. It was not taken.

**Tests.** The expected failures that `asked_for` marks in `tests/lamino`, and `test_a_sound_plain_shape_goes_on`.
