---
summary: Screening left out sound views in which a dense pin was at the frame's side, and filled a level foil as a gap
status: open
release: 0.5.0
---

# A pin at the scan's end cost views, and a level foil was filled as a gap

- **Found by:** an independent review, run by a model, which counted these rows of the limits as wrong answers. Mostly mended.
- **How it showed:** Of 450 sound scans that begin or end with a dense pin in view, 140 were altered. Most lost one to five views. Of 80 level foils, opaque edge-on and 1 to 3.5 rows thick, 5 became gaps.
- **Cause:** A pin was known by moving on for three views, which an end of the scan cuts short. Its first columns at the frame's side also lighten nothing, and so passed for an outage.
  Dark rows counted as dead if the next row had 70% of the light.
- **Fix:** A sample returns, and a fault doesn't. A narrow shadow is kept if the opposite view has it on the other side, or if the next view has it further on.
  Dark rows are sample if the row beside them is darker than those beyond it explain.

| | Before | Now |
|---|---|---|
| Pins that alter the scan: the 150 on which the fix was made | 49 | 3 |
| 300 fresh ones | 91 | 3 |
| Level foils that become gaps, of 80 | 5 | 0 |
| Upright foils and bars that alter the scan, of 80 | 0 | 0 |

- **What failed:** The opposite view's witness for blocked frames alone left 30 of the 150, since the search for outages then took the same views.
- **Still open:** Three of the six lose two to five views. In the other three, the pin's edge in the only column of air was taken for a beam of 38% to 88%.
  Such a jump must now show in the rest of the frame, however steady the air is otherwise. That mended two of them. In the third the pin darkened the rest's mean too, so the jump must now show in the median patch.
  A foil whose faces lie on the borders of pixels has exactly the frames of dead rows. The run now [asks](../../decisions/reading/told-which-pixels-are-bad.md). We had feared that this would stop every detector with a dead row, but such a row is dead in the flats too.
- **Tried and undone:** Keeping rows that read the dark's level as sample if the flats have light there. That foil was then kept, but rows that died after the flats were solved as an opaque sheet, in both such cases of `test_screening_outages.py`.
  The two have the same counts. Dead rows always end at a pixel's border, and a foil's two faces hardly ever do, so the gap stayed the reading.
- **Cost:** A brief outage at the frame's side is missed if a dense pin passes there at that time.
- **Tests:** `tests/scans/test_screening_passers.py`, and the foils in `tests/scans/test_screening_limits.py`.
- **The solve's residual** [doesn't tell a pin from an obstruction](a-small-obstruction-was-solved-as-sample.md#judging-the-views-by-their-residual) either.
