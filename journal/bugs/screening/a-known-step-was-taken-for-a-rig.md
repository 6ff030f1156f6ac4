---
summary: Views after a step that the file or the user declares are no longer left out as blocked
status: fixed
release: 0.6.0
---

# A known step of the stage was taken for a rig

- **Found by:** a model, which saw views dropped after a declared step in 2 of 150 scans.
- **How it showed:** Of 150 dense, wide pillars with one step of 4 to 20 columns, 8 lost up to 30 sound views, and 32 were stopped as mostly blocked.
- **Cause:** The step moves a part of the sample out of view, so the mean attenuation jumps as when a rig comes in. Only the check of the frames' order knew of the steps.
- **Fix:** A view counts as blocked only if it still does once each known step's jump is taken out. That left 2 wrong, from the search for small obstructions. There, a run that steps or the scan's ends bound on both sides is excused. None is wrong now, and a rig of five views is still found in all 150.
- **Not chosen:** Judging the stretches between steps apart. Each test needs five views of history, so rigs would pass in a scan with many steps.
- **Limit:** A rig that comes at the very step, absorbs under 1 and stays to the end passes for the sample.
- **Tests:** `tests/scans/test_translations.py`.
