---
summary: Copies of a translation count once, and a mesh's periods no longer hide its moves
status: fixed
release: 0.5.0
---

# Harmless translations, and a mesh's moves, stopped a scan

**Found by.** An independent test of [an earlier fix](declared-translations-were-dropped.md), which a model ran.

**How it showed.** Sound scans were refused: a move that was repeated in other units or precision, a detector that drifted along the beam, a `depends_on` without its first slash, and exact moves of a grid of bumps.

**Cause.** Copies had to have equal bits, so the fit was singular. `vector` was not read. In a third of the grid's comparisons, the best match was a period off.

**Fix.** Fields are compared in pixels. The detector's moves along the beam are skipped, and so is NeXus's `_end`. A path that leads nowhere is tried from the root. If most comparisons bear out one set of directions, they are repeated, taking the good match that is nearest to it. That alone also accepted a mesh whose stage had stuck for a fifth of the scan, so the second measurement counts only if no stray is left. It costs reading those frames twice.

**A sample that drifts along the beam** still stopped the run, since neighbouring frames can't tell that from a helix. `scans/stillness.py` now asks the whole scan. A shadow that the frame doesn't cut must have a centre that follows a cosine. Where it is cut, the last view must lead on to the first, or mirror it at the same height after half an untilted turn. The ends alone were not enough: a drift that turns with an untilted stage lies along the beam at both. Readings that only jitter, without a pixel size, are held against the frames in their own units.

**Equal moves along x and y** were taken for copies, which a review by a model suspected. A sample with clear detail was refused, and a faint pillar kept 6 pixels of vertical jitter in silence. Fields that are named for different axes now make one diagonal move, of which the frames must show both parts.

**Thin bands and many steps** were found by another independent test, which a model ran. A band of up to 8 rows lost its image between views, so its exact moves were refused; they are now measured in 64 unbinned rows first. And a stage that stepped often was stopped for the frames' order, since a step was held against the deviation of all steps. It is now held against their median.

**Still open.** The run still asks about a wide sample's drift, unless it is tilted and makes a full turn, and about some faint pillars'. A grid that is wider than the frame is refused, as in 0.4.0.

**Test.** `tests/scans/test_translations.py`, with expected failures for the grid and the wide sample. The test of a helix had still frames, which are now rightly accepted, so its frames now rise.

**Open, without a test:** in a model's sweep of declared moves, a single step that turns with the stage was undone as a fixed shift. No cure has been tried.
