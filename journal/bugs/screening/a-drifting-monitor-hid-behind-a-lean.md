---
summary: A monitor's own drift was believed over a full turn
status: fixed
release: 0.3.0
---

# A monitor's own drift was believed over a full turn

**Found by** an independent retest of the scans, by a model. With a steady beam and a wide sample, volumes were up to 21% off.

**Cause.** Since [the fix for leaning plates](a-leaning-plate-taken-for-the-beam.md), monitors were judged without cos θ and sin θ, which are most of a slow drift.

**Fix.** A monitor that doubles a level sample's misfit is ignored again, unless it halves a leaning one's. All 8 of the retest's cases are right again.

**Test.** `test_a_monitor_that_drifts_like_a_lean_is_ignored`.
