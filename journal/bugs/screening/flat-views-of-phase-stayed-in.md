---
summary: Views that ptychography left flat passed for air. They now stop the run.
release: 0.6.0
status: fixed
---

# Flat views of phase stayed in

A ptychography that fails can leave its first guess, a wave of ones. That unwraps and levels without a fault, and so passed for a view of air.
Four such views among 120 made the volume 2.9% too light, and raised the misfit from 0.018 to 0.28, without a word.

A view of one phase now stops the run, as a blank frame of counts does. A failed view that holds smooth nonsense was not found [until 0.7.0](../../decisions/instruments/evidence-for-air-and-sound-views.md). Four of those raised the error from 0.236 to 0.265. If they are among the views that are searched for air, none is found, and the volume is relative.
