---
summary: An untilted scan with its axis near the edge lost its roll, or was said to lie on its side
status: fixed
release: 0.3.0
---

# An untilted offset scan lost its roll, or was said to lie on its side

- **Found by:** independent testing by a model. Partly mended.
- **How it showed:** With the axis at 10% of the width, a roll of 1° went unfound and a wrong given one passed: the volume was 21% off, against 7%.
  At 5%, sound scans were stopped for a horizontal axis.
- **Cause:** The spectra's window fades out the columns that opposite views share. Only the axis had another measure. And a sample whose top mirrors its bottom fits a horizontal axis, against which nothing spoke.
- **Fix:** `overlap_lean` fits the axis and the roll to the shared columns, with a lift for each pair of views, and gives an error from their scatter.
  Near the edge it decides the roll, and a scan that it fits is not tried on its side. The test's ten scans now get their roll to 0.02° and their axis to 0.01 columns.

| Fresh scans with the axis at 4% to 30%, from 300 photons and 14 rows | Before | Now |
|---|---|---|
| 120 with a roll of 0.7° to 2.5°: found; missed; asked for the axis; stopped | 34; 55; 27; 4 | 76; 24; 17; 3 |
| 100 upright: right; a wrong axis; asked; stopped | 73; 1; 23; 3 | 78; 0; 20; 2 |
| 110 untilted plates and layered scans: right | 92 | 93 |

- **Left open then:** Most of the 24 have 300 photons a pixel, or only 14 rows. The five false stops for a horizontal axis are scans that the fit can't start on.
- **What failed:** A second try with a blur of 2.5 pixels found 12 more axes, but left three of those without their roll, where the run had asked.
- **Cost:** About 0.3 s for an untilted turn that the detector cuts.
- **Tests:** `tests/lamino/test_roll_at_the_edge.py`.

## In noise

An independent review, run by a model, counted the missed rolls as wrong answers. They had two causes. The fit used at most 24 views. And it began only if one axis stood out
from all others, though an oval sample's far rim mirrors itself just as well.

Once the axis is given or found, `lean_near` now fits every pair about it, and tries a wider blur too. If the roll is then still open by 0.7°, the run asks for it.
These are 160 oval rocks of 16 to 64 rows, with the axis at 5% to 30% and noise of 0.02 to 0.2. Half have a roll of 0.7° to 2.5°. Right means within 0.4° and half a column.

| Right; wrong in silence; stopped | Before | Now |
|---|---|---|
| Rolled, with the axis given | 53; 23; 4 | 70; 1; 9 |
| Rolled, without it | 53; 16; 11 | 65; 3; 12 |
| Upright, with the axis given | 77; 0; 3 | 74; 0; 6 |
| Upright, without it | 69; 2; 9 | 68; 2; 10 |

The five wrong axes, all at a noise of 0.2, were that far rim. Over a turn the mean view mirrors about the axis, so an axis near the edge
about which it is lopsided is now refused. All five then ask for the axis. Given it, three are right, one asks for the roll, and one misses its roll of 1.4°. No true axis of the 160 is lopsided.

- **What failed:** Weighing each axis by the columns that it shares still left the far rim as a rival: 30 of 80 scans got no fit. Asking at two standard errors stopped 7 upright scans in place of 3, and saved no other.
- **Cost:** Those 3 of 80 must pass `--rotation-axis-roll 0`. The fit takes about half a second more, for offset scans only.
