---
summary: An even medium beside a phase object was taken for air. Under the usual sign it no longer is.
release: 0.7.0
status: open
---

# Pores in a medium read as grains

**Found by** a review of the limits, which a model ran. All 12 simulated scans of pores in an even plate came out as grains with true densities.

**Cause.** The sign was read against the sides, so the sample was denser than them by definition. A complex wave's absorption was not consulted.

**Fix.** The told sign or the absorption comes first. A sample that is then lighter than its sides anywhere has relative densities.
With neither, a phase that is higher than the sides is asked about: it is either the rarer sign, or pores.

**Cost.** Real phase that rises in matter now needs `--phase-sign positive` or `--air`, also in air.

**Still open.** Pores in an even medium, from a program whose phase rises in matter, without `--phase-sign`. Those frames equal the usual ones of grains in air.
Only asking for the sign of every scan would cure it, which would stop all sound scans of real phase. [The decision](../../decisions/instruments/evidence-for-air-and-sound-views.md) has the figures.

**Tests.** `tests/scans/test_phase_views.py`.
