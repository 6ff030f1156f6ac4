---
summary: A solved job tries to park until it can, and saves before it lets a draining node go
status: fixed
release: 0.7.0
---

# A solved volume was left in memory, and a drain discarded it

- **Found by:** three independent tests, which models ran.
- **How it showed:** A job that ended on a lone node, or whose registry was away at the 60 s mark, never parked. A drain, then or within those 60 s, exited with 0 and lost the volume if the scan had gone too.
- **Cause:** Whether to park was decided once, and a registry that didn't answer passed for a job outside the queue. A team that waited for its command ended its epoch for a drain without a save.
- **Fix:** Parking is tried every 10 s until it succeeds. For a drain the leader tells every worker to stop waiting, so that the team saves at once, and only then lets the node go. A lone node waits for the command or a second node.
- **A trap:** Each try ends the wait for the command for a moment, which the queue would take for progress. A job that can't park would then never be sent behind a waiting one. So the wait is still shown between tries.
- **Cost:** A queued job that can't park no longer fails after an hour. Such a drain takes one save longer.
- **Tests:** the last three in `tests/recon/recovery/test_parking.py`.
