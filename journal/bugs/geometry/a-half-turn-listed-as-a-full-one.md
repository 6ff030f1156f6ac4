---
summary: A half turn listed as a full one, or the reverse, passed every check
status: fixed
release: 0.3.0
---

# A half turn listed as a full one, or the reverse, passed every check

Found by independent testing by a model. The volume had a correlation of 0.05 to 0.23 with the truth, and the status was 0.

The checks tried other units and orders of the angles, but no other span. Now `Search.wrong_span` tries half the angles
if they span a full turn, and twice the angles if they span a half. It changes no other search. It costs up to five
comparisons and 24 small correlations.

A better agreement alone would have stopped 88 of 3,200 sound scans, most of them symmetric on purpose. So there is more to pass:

- Untilted, the views that would face each other must match clearly better mirrored than plain, each pair under its
  best shift. One shift for all pairs still stopped 12 of 1,700 discs, lattices and the like beside the axis.
- Tilted, the other span must also win on whole views and show the tilt's sign. Over a listed half turn the mirrored
  views must lead too, or a four-fold sample at 10° is stopped. None of that is needed to rename another stop.

Whether the last view is like the first was no safe sign: a drifting disc doesn't close, and a bar closes after half a turn.

Of 1,500 fresh sound scans of ten kinds, none is stopped. With the other span, and doses down to 25 photons:

| Scans | Result |
|---|---|
| untilted and textured | 163 of 316 named |
| untilted lattices, symmetric or plain shapes | 28 of 369 named |
| tilted and textured, a half turn listed as full | 66 of 75 named |
| tilted and textured, a full turn listed as half | 39 of 40 stopped, and 27 named |

Still open, with expected failures: untilted samples whose views are their own mirror images, and untilted spans that are
off by another factor, such as a tenth. The first would need a solve under each span. The second is [partly mended](an-untilted-span-a-tenth-off-passed.md).

Tests: `tests/lamino/test_wrong_span.py`.
