---
summary: Tests that waited for a save went on at the data term's
status: fixed
release: 0.7.0
---

# Tests that waited for a save went on at the data term's

**Found by** a run of all tests, and an independent review of the changed ones, which a model ran.

**Cause.** `--save-every` now also saves iteration 0. Two tests assumed that nothing is saved before the first multiple, and failed by chance. About ten others waited for "a save", and no longer interrupted a job that had saved its state.

**Fix.** The first of those holds its job before any save, and the others wait for a later iteration's.

**Left.** The review accepted the checker's new rule for shed copies, with gaps. Once a leader has named a pack for shedding, any deletion passes that leaves enough sound copies, and those on dead nodes count. A wipe just after a shed can raise a false alarm.
