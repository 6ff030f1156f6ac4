---
summary: Padding with 1+0j levelled no view, and inverted the volume. Whatever has no noise is now masked.
release: 0.7.0
status: fixed
---

# A rim without noise passed for air

**Found by** an independent test, which a model ran. The unlit rim of complex waves still held ptychography's first guess. The volume was 462% off, or inverted, and its densities were called true.

**Cause.** Only zeros were masked, and only four views were looked at. Any other constant is the flattest plane there is, so it was air.

**Fix.** Runs of ten pixels whose phase is straight to rounding were not measured. They are masked if they are in all views, and asked about if they move.
A rim that has a little noise is asked about if the rest of each view jumps against it.

**Cost.** A simulation without noise now needs `--mask none`. [The decision](../../decisions/instruments/evidence-for-air-and-sound-views.md) has the figures.

**Tests.** `tests/scans/test_phase_views.py`.
