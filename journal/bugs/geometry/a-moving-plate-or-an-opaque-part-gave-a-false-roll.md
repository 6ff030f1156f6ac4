---
summary: A plate that drifts or bobs got a false roll, and an opaque part a false axis
status: fixed
release: 0.3.0
---

# A plate that moves got a false roll, and an opaque part a false axis

- **Found by:** suspected in a review by a model, and then reproduced with `benchmarks/awkward_scans.py`. Partly mended.
- **How it showed:** Untilted plates that rise or bob by up to a row, or whose rows' levels creep, were solved with rolls of 0.4° to 4.5°. Over an arc, an opaque part moved the axis by 1 to 10 columns.

| Cause | Fix |
|---|---|
| A roll lifts one side between opposite views, and so makes up for a drift there | If a lift explains more than the roll, both are fitted together. The solve doesn't use the lift |
| Faces that move disagree least under any roll, which merely unrelates them | A roll counts only if leaning the other way fits worse than upright, or far worse than it |
| Mass that an opaque part hides, or that passes the top or the bottom, pulls an arc's centre of mass | The change of the mass, times the shadow's width, counts as that axis's noise. Of 410 arcs, the 12 that were over a column off are all among the 57 that this now asks for |
| The mean of under half a turn was taken for its own mirror image | It isn't compared |
| Untilted, no views of a short arc face each other, so any tilt beat none | For straight edges, such a tilt must also beat its other sign |

| Fresh seeds, from 2000 | Counted | Before | Now |
|---|---|---|---|
| 300 plates | a false roll; a false stop; asked for the axis | 15; 3; 15 | 1; 3; 15 |
| 100 plates with a roll of 0.7° to 2.5° | found to 0.4° | 65 | 66 |
| 200 samples, most with an opaque part | a false axis or roll; a false stop; asked | 4; 10; 11 | 1; 8; 13 |
| 60 untilted layered scans | right; asked | 45; 15 | 45; 15 |
| 81 tilted arcs of 162°, given no tilt (from 340000) | not stopped | 22 | 21 |

**What failed.** Taking each row's level from the frames before they are tried on their side freed three sound scans and stopped three others.
Checking a half turn's ends with their mean view left in asked for eight more axes of 400, and mended one. Leaving out frequencies under four cycles across still left most drifts' rolls.
Small solves favoured the false tilt in most of 14 false stops, since no axis is known for the untilted one.
Asking for the axis where a half turn's ends contradict its centre of mass was undone. An independent retest by a model found that a still band in the air pulls that centre, and so hid a plain axis and excused a wrong one.
Lost mass at first included what noise gives by chance, which excused an axis 3 columns off in 1 of 100 fresh scans. The table is from before those two changes.

**Still open.** A foil that is opaque edge-on at a half turn's ends can move the axis by 10 columns. About 1 in 200 of these scans gets a false roll. Untilted arcs of 150° to 175° with an opaque part are stopped for their tilt, or as lying on their side,
in about one case of five (fewer since [a later fix](short-untilted-arcs-were-stopped.md)), and so is 1 in 100 moving plates.
A small sample's false roll has [its own entry](a-small-sample-got-a-false-roll.md).

**Cost.** An untilted scan takes 33 more comparisons. **Tests.** `tests/lamino/test_awkward_scans.py`, with expected failures for what is open.
