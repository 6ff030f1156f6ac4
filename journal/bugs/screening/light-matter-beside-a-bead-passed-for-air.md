---
summary: Whatever lay under 2% of the peak was air, so a plate beside a dense bead read zero.
release: 0.7.0
status: fixed
---

# Light matter beside a bead passed for air

**Found by** an independent test, which a model ran. A wide plate with one bead of 25 to 60 times its density read zero, and its pores kept 23% of their contrast.
The same fault made a small, light plate in true air too light, in 10 of 12 scans.

**Cause.** Air was defined by the densest part: all that stayed within 2% of the peak.

**Fix.** The sides are air only if no texture moves through them from view to view. Other cells join them only if they are as quiet as the sides, whatever the peak.

**Cost.** An artefact that drifts slowly in true air looks like such a texture. The densities are then relative until `--air` names it. [The decision](../../decisions/instruments/evidence-for-air-and-sound-views.md) has the figures.

**A bug that this fix bred,** found by an independent test, which a model ran. Air whose noise varied from view to view became relative, since the noisiest view was held to the median's noise. Each view is now judged by its own.
**Open:** phase whose scale varies by 3% from view to view is asked about as an unlit rim.

**Tests.** `tests/scans/test_phase_views.py`.
