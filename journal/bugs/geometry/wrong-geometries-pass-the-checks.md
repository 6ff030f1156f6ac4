---
summary: The checks pass some wrong geometries, and stop some sound plain shapes
status: open
release: 0.3.0
---

# The checks pass some wrong geometries, and stop some sound plain shapes

Found by the project's benchmarks and the independent review of its tests, run by a model. Only partly mended.
Seeds that had been dropped from the tests, and a roll's limit of 0.5°, are back. 17 of those cases fail, and are
marked so: 13 ask for an axis, one roll is up to 0.7° off, and three mistakes go on or are not named.

## Kept

**No tilt, for a faint tilted scan.** The search by focus tried multiples of the given sine, so nothing for 0. It now
tries 7° to 65°, and the best must be 2.3 times as strong as under its other sign. Sound untilted scans reached 1.2 above the noise.
Of 113 fresh tilted scans (91000 to 91129), 6 went on, and 5 do now. Trying arcs too left 2, but stopped a sound arc
of 165° (91360) and suggested tilts up to 10° off, so only full turns are searched. The suggestion can be a quarter off.
It costs up to 32 more focus measurements, only where a full turn's views don't agree untilted.
Test: `test_no_tilt_stops_a_tilted_scan_whose_views_barely_agree`.

**An odd number of untilted interlaced turns, with sorted angles.** Opposite views still agree, as for a symmetric sample.
But such a sample's centre of mass stands still, and this one goes round once under the interlaced order. Three turns of 32
fresh scans (91000 to 91399): 12 stopped, and 18 do now. A cut shadow has no centre of mass; see below.
Test: `test_an_odd_number_of_untilted_turns_with_sorted_angles_stops`.

Of 221 fresh sound untilted scans (93000 to 93239, projected anew) one stops, as it did before. Plain shapes: 22 of 400, as before.

## Kept in a second attempt

**The mean view of an arc.** Views are compared without their mean. Over an arc that mean is no sample's shadow, so it leaves a ghost
of a plain outline in each view, which may fit a false tilt, roll or axis best. Such a finding is now compared again with whole views, and dropped if those
give the user's geometry under 0.85 of the misfit. Wrong geometries lost their stop only on two plain shapes whose true geometry had stopped too.

**An axis under a roll that was not taken.** The axis came from the best roll, even where the run then solved without it. A cut disc (plain scan 22020)
got an axis 4.5 columns off, with no question. It now comes from the roll that is used.

**A vague centre of mass** gave axes up to 1.45 columns off. It is now asked for if the views and flats show a standard error over 0.4 columns of the copy.
A limit on the whole error, with its allowance for short arcs, asked for a clean arc of 120° too.

**Shuffled views of a square** agree by 0.05, which counted as real, so their order was not looked at. It now is, under an agreement of 0.15.

**Small errors of tilt** were found to 0.2°, but gained too little to stop a run. A textured sample now needs two thirds of that gain.

**Interlaced turns of a wide sample.** Their views come again a part of a step later, and a symmetric sample's at the exact angles.
The test compares the pairs of views on which the two explanations differ. It needs fine detail above the noise, and three turns of 3m + 2 views have no such pairs.
Its first form stopped 17 of 200 sound scans over two or three turns, and a few symmetric samples with uneven angles. So it now takes only one even turn.
A symmetric sample whose angles are a whole step off by the end of the turn gives the same views as interlaced turns, and is sometimes stopped for its order.

| Fresh scans | Counted | Before | Now |
|---|---|---|---|
| Plain shapes 23000 to 23199 | sound, but stopped | 8 | 6 |
| The same, given only the tilt | an axis over a column off, with no question | 2 | 0 |
| `geometry_checks` 120000 to 120099 | sound, but stopped; asked for the axis | 0; 5 | 0; 5 |
| The 93 tilted ones | stopped for a tilt 3° or 1.5° off | 80, 59 | 81, 65 |
| The same | stopped for an axis 6 columns off | 90 | 90 |
| All 100 | stopped for shuffled frames | 92 | 92 |
| 347 untilted half turns, layered scans 112000 to 129999 | asked for the axis; over a column off, with no stop | 145; 1 | 149; 0 |
| 200 untilted scans in 3, 5 or 7 interlaced turns, most of them wide | stopped | 43 | 76 |

The first six rows were counted before the limit on the centre of mass was added. The new test of the order stopped none of those 200 scans in their right order, and none of
200 symmetric samples. Of plain shapes 22000 to 22399, on which the first two changes were made, 17 stop where 22 did: 12 for their slab, 4 for their tilt and 1 for its axis.
It costs a few more comparisons over an arc, and one of all pairs of views for an untilted turn. Tests: `tests/lamino/test_plain_shapes_and_faint_mistakes.py`.

## Kept in a third attempt

**[Small solves](the-views-agreement-was-too-blunt.md)** now settle doubtful tilts, axes and slabs.

**Symmetric samples.** An independent test, run by a model, found 3 of 200 sound ones stopped for their order, with 7 to 20 folds and just beside the axis. Their views are
less alike after a larger turn, which passed for interlacing. The likest pairs must now also stand out among those that are as far apart.
None of the 200 stops, and 43 of 60 interlaced scans do, where 45 did.

**Frames on their side.** Half of the 23 misses among 300 scans were not faint: 24 turned views agreed by 7 to 21 standard deviations, but singled out no axis.
That now counts if the upright views show only noise. Of 840 sound scans, only four cut plain outlines reach 5, and those are not tried.

## What a small solve says of the other misses

Misfits are what a fit leaves of the views that it wasn't given; 1 is mere noise. The error is the volume's, over that of the right geometry.

| Miss | Scans | Misfit, right and wrong | Error |
|---|---|---|---|
| Shuffled frames | 77011, 77025, 77035, 77051, 77052 | 0.990 to 1.000, and 1.000 | 1.00 to 1.02 |
| The same | 77036, 77048 | 0.988 and 0.957, and 1.000 | 1.21, 1.03 |
| An axis 6 columns off | 77025, 77035, 77051, 77052 | over 0.99 for both | 0.90 to 1.02 |
| No tilt | 77025, 77048 | 1.000 for the right one; 0.957 and 0.965, or 3.7 standard errors | 2.11, 1.36 |
| A tilt 3° off | 77035 | 0.991 and 0.995, or 2 to 3 standard errors | 1.60 |
| Three sorted turns | 91030 | 0.997 and 1.000: this fine lattice has too few views to foretell any | 2.28 |
| An axis 0.8 columns off, over a half turn | 116271 | 0.3816 and 0.3820, or 0.1 standard errors | 1.27 |
| A roll of 1.4° under 60° | a sheet of balls | 0.0318 and 0.0315, though turning the views changes their noise too | not measured |

So these solves can't tell. They use at most 96 views of 80 columns, and that is no proof that nothing can: the trial's half volumes do find the tilt of 77035,
in 16 s and with far more memory.

## Not kept

**Rolls under a steep tilt.** At 60° a roll of 1.4° gains only 0.005 to 0.012 of agreement, under what the copy's edges
may add. Lowering that floor, for 100 fresh scans at 48° to 65° (96000 to 96099):

| Floor | Rolls of 1.8° found | Rolls invented for sound scans |
|---|---|---|
| As it is | 59 | 0 |
| Times the tilt's cosine | 86 | 2 |
| The same, only over 1.2° | 86 | 1 |
| Times its square | 93 | 8 |

**A veto by two solves** of 25 iterations, with the given geometry and with the suggested one (for a slab, twice the slices).
The second misfit over the first was 0.96 to 1.09 for 13 false stops, and 3.6 and 5.1 for two false tilts. For eight true stops it was
0.39 to 1.005. So asking for a decisive fall loses true stops. A veto only where the misfit rises would free those two; it was not built.

**Half the slices.** 75 of 93 fresh scans stop (120000 to 120099). Believing the focus nearer to a face made that 74 to 77, half the limit on the energy 76,
a lower limit for lattices 76, and higher frequencies 74. No sound scan among them stopped, but plain shapes already pass those limits, so none was kept for two scans.

**Spare layers for a slab of under six layers**, with a higher limit on their gain. These are fresh plates of 4 to 16 slices at 20° to 45°, of which the other checks passed 209 true slabs and 181 halves.
True ones gain up to 2.6% beside fringes, so no limit catches many halves safely:

| Limit on the gain | 1.2% | 2% | 3% | 5% |
|---|---|---|---|---|
| True slabs stopped | 4 | 2 | 0 | 0 |
| Halves stopped | 26 | 19 | 10 | 5 |

**False stops for the slab.** Five of the twelve come from the mean view's focus alone, with 4% to 11% of the slab's energy outside. A cone in half its slices has 8%, so no limit parts them.

**Frames on their side**, with 96 or 200 binned views in place of 24. Six faint scans reached a clarity of 4.5 at most, where 6.5 is needed.

## Not changed

A wrong axis or shuffled frames where the views show little but noise. In an untilted half turn, the two ends can give an axis 0.8 columns off.
Of 122 tilt trials (78000 to 78059 and 150000 to 150079), those up to 0.46° off had a warning, except for two that were just over 0.2° off.
[Asking for the slab](../../decisions/geometry/asking-for-the-slab.md) and [checking the tilt](../../decisions/geometry/checking-the-tilt.md) have the earlier attempts.

A review suspected false stops for the frames' order at steep tilts. None of 420 sound scans at 50° to 70° had one. One cone was stopped for its tilt, and one square got a roll of 3.5°.

## What no data shows

A reversed rotation with the tilt negated is a sound scan of the mirror image. Plain skins of two thicknesses give the same views to 1e-5
(`test_no_view_shows_the_thickness_of_a_plain_skin`). `tests/lamino/test_open_geometry_mistakes.py` keeps failing cases.
