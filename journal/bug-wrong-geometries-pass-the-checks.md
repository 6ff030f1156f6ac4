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
fresh scans (91000 to 91399): 12 stopped, and 18 do now. A cut shadow has no centre of mass, so that stays open.
Test: `test_an_odd_number_of_untilted_turns_with_sorted_angles_stops`.

Of 221 fresh sound untilted scans (93000 to 93239, projected anew) one stops, as it did before. Plain shapes: 22 of 400, as before.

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

## Not tried again

Half the slices, small errors of tilt, a wrong axis or shuffled frames under noise, frames on their side, an axis 1.1 columns off, and a
tilt trial 0.4° off. [Asking for the slab](asking-for-the-slab.md) and [checking the tilt](checking-the-tilt.md) have the earlier attempts.

## What no data shows

A reversed rotation with the tilt negated is a sound scan of the mirror image. Plain skins of two thicknesses give the same views to 1e-5
(`test_no_view_shows_the_thickness_of_a_plain_skin`). `tests/lamino/test_open_geometry_mistakes.py` keeps failing cases.
