---
summary: The incremental solve moved faint features beside dense beads by up to 25%
status: fixed
release: 0.6.0
---
# Half floats beside dense beads

**Found** by a model's independent test, on one machine, with features of 300 millionths on the worst spots of bead plates at 30° to 45°.

| Beads over the plate | Iterations | TV weight | A feature's change |
|---|---|---|---|
| 121 | 80 | 1 | 21% |
| 60 to 80 | 80 | 1 | 7 to 9% |
| 60 | 36 | 1 | 15% |
| 30 | 36 | 0.3 | 14% |
| 41 to 64 | 80 | 0.1 to 0.3 | 14 to 25% |

**Cause.** A half float loses a share of its value, and the beads set the values. Nothing repays that between refreshes. The rule allowed a range of 80 between the densest and the faintest shade, and ignored the weight and the length.

**Fix.** One machine now solves exactly beyond a range of 14, under the default weight, or under 60 iterations. The simulated chips, tissue, particles and boards have ranges of 6 to 13.5, and beads of 60 times have 19. The others lose about a ninth of their speed.

**A hair-thin pin** passed those limits: 228 times as dense as its plate, with a range of 13.3, at 20°. A feature changed by 11.9%, and by 1.9% from the last bit. An error stays in the gradient until the next refresh, so the long gaps did the harm.
There are now four more, after 8, 16, 32 and 62 steps. The tester's two worst pins went from 11.9 and 6.0% to 3.0 and 1.2%, and on 50 fresh ones at 15 to 35° the first solve foresaw at most 5.3%. Adding only the last left 5.4%, and adding 3 and 4 gained nothing.

**Test.** `test_solves_whose_faint_features_rounding_moved_are_exact`.
