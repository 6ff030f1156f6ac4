---
topic: Bugs
summary: Copies of a translation count once, and a mesh's periods no longer hide its moves
---

# Harmless translations, and a mesh's moves, stopped a scan

**Found by.** An independent test of [an earlier fix](bug-declared-translations-were-dropped.md), which a model ran.

**How it showed.** Sound scans were refused: a move that was repeated in other units or precision, a detector that drifted along the beam, a `depends_on` without its first slash, and exact moves of a grid of bumps.

**Cause.** Copies had to have equal bits, so the fit was singular. `vector` was not read. In a third of the grid's comparisons, the best match was a period off.

**Fix.** Fields are compared in pixels. The detector's moves along the beam are skipped, and so is NeXus's `_end`. A path that leads nowhere is tried from the root. If most comparisons bear out one set of directions, they are repeated, taking the good match that is nearest to it. That alone also accepted a mesh whose stage had stuck for a fifth of the scan, so the second measurement counts only if no stray is left. It costs reading those frames twice.

**Still open.** A sample that drifts or steps along the beam stops the run, since neighbouring frames can't tell that from a helix, which was 91% off when ignored. A grid that is wider than the frame is refused, as in 0.4.0.

**Test.** `tests/scans/test_translations.py`, with expected failures for both.
