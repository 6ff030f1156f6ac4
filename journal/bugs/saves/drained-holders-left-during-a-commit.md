---
summary: A disk is bound by a save from its first pack, and leaves in one step that no commit can miss
status: fixed
release: 0.7.0
---

# Drained holders left during a commit

- **Found by:** two independent tests, which models ran.
- **How it showed:** Holders that were drained while a save was being committed exited with 0. The save was confirmed with one copy or none, in `recon` and in `open_state`.
- **Cause:** A drain looked only at committed saves, and a commit swapped the record on a listing of any age. Nothing kept an agent from acknowledging a pack between its last look and its exit.
- **Fix:** See [what binds a disk](../../decisions/saving/what-binds-a-disk.md).
- **Cost:** One more read of the record in each commit. A drain waits for a running save, or 15 s for a dead program's.
- **Tests:** `tests/state/test_bound_disks.py`, and the fault `drain_in_commit`.
