---
summary: A half turn of a sample that just reaches the rims was asked for its axis
status: fixed
release: 0.3.0
---

# Shade on the detector's rims hid a half turn's axis

- **Found by:** an independent retest by a model, of [the fix for opaque parts](a-moving-plate-or-an-opaque-part-gave-a-false-roll.md). **Open.**
- **How it showed:** Of 600 arcs, many of them faint and about as wide as the detector, 31 asked for an axis that had been found before. It had been within 0.6 columns in 25.
- **Cause:** A mass that changes casts doubt on the centre of mass. But the rims' level is taken from every column, so a little shade there feigned a large loss.
- **Tried and undone:** Measuring the loss with or without that level, whichever leaves the mass steadier. Then 10 of the 31 asked. Of the other 21, two were 0.8 and 1.1 columns off, and the rest within 0.6.

| Centres of mass that are taken, in 1,981 other arcs | Within 0.6 columns | Up to 1 off | Over 1 off |
|---|---|---|---|
| ignoring lost mass | 1,892 | 41 | 48 |
| as it is | 1,595 | 10 | 3 |
| with that rule | 1,763 | 17 | 4 |

- **Why it was undone:** An independent retest by a model found five plain bodies whose axis it took 0.8 to 2.1 columns off, where it had been asked for. A question is better than a wrong volume.
  With or without the rule, 13 of its 600 bodies that are about as wide as the detector got an axis over 0.8 columns off.
- **What else failed:** Holding the doubt to the centres' slow departure from a sine took as many right ones, but 7 that were over a column off.
- **Tests:** `tests/lamino/test_awkward_scans.py`, with expected failures.
