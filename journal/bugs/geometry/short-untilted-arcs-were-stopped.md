---
summary: Sound untilted scans over 160° to 175° were stopped as tilted, or as lying on their side
status: fixed
release: 0.3.0
---

# Sound untilted arcs of 160° to 175° were stopped

- **Found by:** independent testing by a model. Partly mended.
- **How it showed:** Ellipsoids with grains were said to lie on their side, or to have a tilt of 65° to 75°, even with their true axis: 29 of 36 fresh scans.
- **Cause:** No two untilted views of such an arc face each other. Nothing then speaks for the given geometry, and a mirror-symmetric outline lets a rival win.
- **Fix:** There, a tilt must also beat its other sign, whatever the sample. Frames are not tried on their side if mass moves between columns twice as much as between rows.
  Now 2 of those 36 stop, for their tilt. Of 46 tilted arcs that are given no tilt, 40 stop, as before.
- **Cost:** Of 18 such arcs that do lie on their side, 9 stop where all did. Those stops had not told them from upright ones.
- **Still open:** Over a half or a whole turn, these samples [pass on their side](a-symmetric-outline-passed-on-its-side.md), 18 of 18.
- **Tests:** `tests/lamino/test_short_untilted_arcs.py`.

## With an opaque part

Most of the false tilts that remained were under 8°, where few lines are compared. Against no rival, such a tilt must now single out an axis, and agree by over a half.
Of 685 arcs of `benchmarks/awkward_scans.py`, 8 stop for their tilt, where 14 did. Half of the rest are tilted, with an opaque foil or base. The test is in `tests/lamino/test_awkward_scans.py`.

**What failed.** Tilted views move mass between rows. Regressing that on the views' slopes gave nothing in all 11 untilted scans, but also in 7 tilted ones that are rightly stopped.
