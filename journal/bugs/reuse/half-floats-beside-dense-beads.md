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

**Test.** `test_solves_whose_faint_features_rounding_moved_are_exact`.
