---
summary: On an untilted full turn, each view's rise is taken out before a roll is judged, and the roll must beat a drift
status: fixed
release: 0.4.0
---

# A drifting plate's faces gave a false roll

An untilted plate that rose by a row or two during a full turn was solved with a roll of up to 0.8°.

**The cause.** Views are compared without their mean. Faces that move stay behind in each, with opposite signs in the two half turns, and a roll hides that disagreement.
The lift that was already fitted moves whole views, so it can't remove them.

**The mend.** The rows' means give each view's rise, and that multiple of the mean view's slope is taken from its spectrum. A roll must then beat the best lift; before, the lift had to beat the roll.

Full turns of `benchmarks/awkward_scans.py` that go on, from seed 5000 without a roll and from 6000 with one of 0.7° to 2.5°:

| Option | False rolls of 221 | True rolls found to 0.4°; missed |
|---|---|---|
| Before | 2 | 77; 10 |
| Rises taken out | 1 | 80; 6 |
| A separate pattern for up and for down | 4 | 81; 5 |
| Rises taken out, and roll and lift always fitted together | 1 | 80; 6 |
| **The same, and the roll must beat the lift** | **0** | **80; 6** |

The median error of a found roll fell from 0.026° to 0.016°. The options were chosen on these seeds.
