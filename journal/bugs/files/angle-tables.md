---
summary: Angle files were read as other numbers
status: fixed
release: 0.3.0
---

# Angle files were read as other numbers

- **Found by:** the independent test of files, run by a model.
- **How it showed:** Milliradians were taken as degrees, times for angles in steps of 1°, `4,942322` under two headings
  as one number, and `- 176.25` as positive. Volumes were 13 to 59% off.
- **Cause:** Unknown units were dropped, a column that counts was never a candidate, headings did not decide what a
  comma is, and a lone sign was a column of text.
- **Fix:** Angles with an unknown unit must make a half or full turn in degrees, and unitless ones may span at most
  three turns. A title's unit counts only if the span bears it out. `phi` names angles; times, and tilts or temperatures
  that hardly move, don't. If a counting column makes a turn too, the other must make one exactly. Two headings mean two
  columns. A lone minus is refused, except as a list's bullet.
- **Also:** saving tables as spreadsheets do showed that a row beginning `#DIV/0!` was dropped as a comment. It is now
  refused.
- **Cost and limits:** A unitless scan of over three turns now needs `--angle-units degrees`.
- **Test:** `tests/scans/test_angle_doubts.py`.
