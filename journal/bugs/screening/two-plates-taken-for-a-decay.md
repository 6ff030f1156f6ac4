---
summary: Two plates on a short arc were "corrected" as a decay, and a curved decay behind a plate was followed wrongly
status: replaced
release: 0.3.0
replaced: By [fitting-the-beam](../../decisions/reading/fitting-the-beam.md)
---

# Two plates on a short arc were "corrected" as a decay, and a curved decay behind a plate was followed wrongly

Found by the project's own trial (screening-scans.md), and left open there.

**Cause.** The beam was any monotone course, which fits whatever only darkens, and its one rival was a single plate. Behind a plate, only a straight decay was tried.

**Fix.** Decays of 15 paces are fitted together with a plate. Under 200°, the best is held against two plates and a steady beam.
If the plates fit better, nothing is changed. If they fit nearly as well, or equally good decays disagree, the run asks for `--beam steady` or `--beam changing`.

Patch levels of 125 fresh varied scans (seeds from 5000), with plates at random. Wrong is over 0.015 rms, and includes a decay that is left in.

| Arc | Two plates, sound: altered (asked) | A plate and a curved decay: wrong (asked) | A plate and a straight decay |
|---|---|---|---|
| 100° | 12 → 0 (1) | 112 → 34 (38) | 65 → 45 (37) |
| 130° | 8 → 0 | 118 → 22 (35) | 47 → 15 (26) |
| 180° | 0 → 0 | 115 → 3 (16) | 13 → 3 (1) |
| 270° | 0 → 0 | 41 → 2 (4) | 18 → 2 |

**Cost.** A plain straight decay without air is now asked about in 25 of 125 scans over 100°, and 3 over 130°.
One case of `test_a_decay_is_told_from_a_plate_on_a_short_arc` now expects the question: two plates leave 0.0011 there, and the decay 0.0010.
In `benchmarks.screening compressed`, one decay of 200 between flats (scan 79) now gets a curved course that is 3.6% off.

**Still open.** Most of the rest are decays that a plate alone explains to within the sample's own changes. To ask there would stop every sound plate on such an arc.

**Tests.** `test_two_plates_on_a_short_arc_are_no_beam` and `test_a_curved_decay_is_told_from_a_plate`.
