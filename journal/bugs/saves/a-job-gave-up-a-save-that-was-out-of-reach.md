---
summary: A job never starts again by itself; it waits or stops, and only --restart gives a save up
status: fixed
release: 0.5.0
---

# A job gave up a save that was out of reach

- **Found by:** a model's review of the promises against the known issues.
- **How it showed:** With both holders of a pack away for as little as 30 s, the job started again from the scan. Its save was then used only if they returned before it had caught up.
- **Cause:** [A rule that weighed waiting against solving again](../../decisions/failures/waiting-for-an-absent-save.md). Nothing tells a lost disk from a late one, so it guessed from majorities.
- **Fix:** The rule is gone, with its majorities and each save's working time. A standing cluster's job waits while any node is down. A private cluster stops after 30 s, and so does a standing one whose nodes are all up. Those 30 s count from when the last node came. Saves that 0.4.0 set aside are still guarded and taken back.
- **Its room:** A model's retest saw later jobs queue behind such a job for two minutes. It now goes behind them after 30 s.
- **Cost:** After the loss of both holders for good, somebody must pass `--restart`.
- **Tests:** `tests/jobs/test_absent_save.py`, and `lose_every_holder`, whose holders now return 40 s late. The checker no longer lets any record drop its save.
