---
summary: Noise in the air beside a small sample gave a false roll over an untilted half turn
status: fixed
release: 0.3.0
replaced: What was still open, by [asking-about-arcs](../../decisions/geometry/asking-about-arcs.md)
---

# A small sample got a false roll over an untilted half turn

- **Found by:** independent testing by a model. Partly mended.
- **How it showed:** A sound sample of 30% of the width was solved with a roll of 1° to 3°, in about 3% of such scans (14% of one kind).
- **Cause:** An untilted half turn has one pair of views that face each other. A roll moves the noise of the air much further than it moves a small sample, so the agreement is jagged in the roll, and the search stops on a chance peak.
  The test of a roll's gain assumes that the signal and the noise fill the same frame.
- **Fix:** The two ends are compared again without the air beside the shadow, under the found roll and the assumed one. The roll must keep its lead there.

| Fresh seeds | Counted | Before | Now |
|---|---|---|---|
| 450 scans of that small sample | a false roll | 14 | 7 |
| 300 of 20% to 84% of the width, a quarter of them full turns | a false roll | 5 | 3 |
| 280 of both kinds, with a roll of 0.5° to 4° | found to within half of it | 194 | 190 |

**What failed.** Asking for a lead over the opposite roll of 1.5 to 3 times the noise lost at least one true roll for each false one that it removed.
Asking the second comparison for half the certainty of the first left 2 of 8 false rolls where the fix leaves 4, but lost a roll of 1° that the fix finds.

**Still open.** The noise within the shadow still gives 1% to 2% of these scans a false roll. A small sample's true roll of 2° is found in under half of them.

**Cost.** Two small comparisons where a roll was found. The four lost rolls were of 0.5° to 2°, and had been found 20% to 40% off.
**Tests.** `test_a_small_sample_gets_no_roll_over_a_half_turn` and the next in `tests/lamino/test_awkward_scans.py`. Seed 108 shows what is open.
