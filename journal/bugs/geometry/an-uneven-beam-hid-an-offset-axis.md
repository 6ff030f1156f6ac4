---
summary: An axis that texture shows is no longer refused for a lopsided mean view
status: fixed
release: 0.5.0
---

# An uneven beam hid an offset scan's axis

- **Found by:** suspected in a review by a model, and then reproduced.
- **How it showed:** A faint untilted sample with its axis near the edge was asked for that axis, if the beam sloped across the frame by a fifth or more against the flats.
- **Cause:** [The test for an oval's far rim](an-offset-scan-lost-its-roll.md) looks at the mean view, which the slope makes lopsided too.
- **Fix:** A rim is one edge, so an axis about which texture agrees is not put to that test. Of 33 such scans with little noise, 8 are asked, where 25 were. Of all 120, noisy ones included, no more get a wrong axis.
- **Test:** `test_an_uneven_beam_does_not_hide_an_axis_that_grains_show` in `tests/lamino/test_roll_at_the_edge.py`.
