---
summary: Beside a dense pin, an off-centre scan lost the far part of a light sample
status: fixed
release: 0.3.0
replaced: Its search for a far part, by [asking-about-arcs](../../decisions/geometry/asking-about-arcs.md)
---

# A dense pin hid how far a light sample reaches

- **Found by:** an independent retest by a model, of [the fix for off-centre half turns](../geometry/an-off-centre-half-turn-cut-the-sample-off.md). A search for the same mistake found the full turn.
- **How it showed:** With the axis at column 26 of 96, the volume lacked a third of a light body, and the rest was 28% to 35% off, with status 0. Without the pin it was whole.
- **Cause:** Shade had to exceed 15% of the peak to count as a far part, and 4% to count as cut by an edge. The peak was the pin's.
- **Fix:** A far part also counts from an attenuation of 0.02, if it comes and goes again and neither edge does the same. A beam that creeps doesn't come back,
  and one that sways or flickers shows at an edge. An edge also cuts the shadow if its three lines exceed 0.05 in two views. Both scans are now whole, and 5% to 7% off.

| Fresh half turns, of 300 to 20,000 photons and 8 to 64 rows | Before | Now |
|---|---|---|
| 260 far bodies of depth 0.3 with a pin or a bead: seen | 50 | 246 |
| 244 of depth 0.15 | 34 | 187 |
| 468 of depth 0.04 or 0.08 | 32 | 139 |
| 1,500 centred bodies, most under a beam that is 1% to 6% off: widened | 8 | 14 |

- **Two regressions,** found by an independent retest by a model: a light oblong body with a bead came to count as wide, and [read 8% to 14% low](a-dense-part-spoils-a-wide-untilted-samples-density.md).
  And stripes of the beam that shake by 5% stopped sound half turns. Such light shade no longer counts if both sides have it.
  If only one has, 3 of 12 off-centre half turns still read 8% low, as a further retest found. That is kept, since such shade can also be a third of the sample.
- **Left open, and [since mended](a-full-turn-cut-off-a-faint-far-part.md):** A far part was lost if it absorbs under 2% beside a pin, or if noise hides it in an eighth of a column. The latter needs no pin: 49 of 260 bodies of depth 0.15 or 0.3 were missed without one.
- **Cost:** A band in the air that flickers by over 2% can widen a half turn's volume. No more of those 1,500 count as cut. Of 1,200 other scans one more does, and it is cut.
  The cut edges are part of a job's id, so 0.2.0's unfinished job of such a scan is not resumed.
- **Tests:** Those named for a dense bead or pin in `tests/lamino/test_survey.py` and `tests/recon/volumes/test_off_centre.py`, with an expected failure.
