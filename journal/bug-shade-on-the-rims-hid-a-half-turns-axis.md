# Shade on the detector's rims hid a half turn's axis

- **Found by:** an independent retest by a model, of [the fix for opaque parts](bug-a-moving-plate-or-an-opaque-part-gave-a-false-roll.md). Partly mended.
- **How it showed:** Of 600 arcs, many of them faint and about as wide as the detector, 31 asked for an axis that had been found before. It had been within 0.6 columns in 25.
- **Cause:** A mass that changes casts doubt on the centre of mass. But the rims' level is taken from every column, so a little shade there feigned a large loss.
- **Fix:** The loss is measured with or without that level, whichever leaves the mass steadier. Now 10 of the 31 ask. Of the other 21, two are 0.8 and 1.1 columns off, and the rest within 0.6.

| Centres of mass that are taken, in 1,981 other arcs | Within 0.6 columns | Up to 1 off | Over 1 off |
|---|---|---|---|
| ignoring lost mass | 1,892 | 41 | 48 |
| before | 1,595 | 10 | 3 |
| now | 1,763 | 17 | 4 |

- **What failed:** Holding the doubt to the centres' slow departure from a sine took as many right ones, but 7 that were over a column off.
- **Still open:** The axis is asked for if the air's level changes too, as behind a window, or if mass truly leaves the view on both sides alike.
- **Cost:** The table's eight more axes that are over 0.6 columns off.
- **Tests:** `tests/lamino/test_awkward_scans.py`, with expected failures.
