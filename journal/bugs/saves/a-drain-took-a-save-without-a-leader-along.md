---
summary: The agents guard every save that no leader does, and a drain that can't move its copies fails
status: fixed
release: 0.5.0
---

# A drain took a save without a leader along

- **Found by:** an independent test of 0.4.0, which a model ran.
- **How it showed:** A job waited for a node with enough memory. Its two holders were drained, exited with 0 at once, and took the only copies along. So did the holders
  of a save that a restored registry didn't know.
- **Cause:** The leader guarded running jobs and the agents inactive ones, so an active job without a team had no guard, and the drain exempted it. The drain also asked
  only the registry which save was the last, took an unreadable manifest for a save that needs nothing, and exited with 0 when its time ran out.
- **Fix:** `HeldRun` alone says which saves on a disk matter: the record's, one that was set aside, and any that a receipt puts ahead. Guard and drain both use it. The
  agents guard each unless the job's progress shows a leader that has loaded it. Without a manifest, packs are copied as they lie. A draining node moves its own packs,
  and exits with 1, naming the jobs, if it gives up.
- **Cost:** For a minute after a disk comes or goes, each holder reads an active job's record and progress every 10 s. A drain with nowhere to put its copies takes 10
  minutes, and fails.
- **Rejected:** Having agents guard running jobs too would copy large packs twice during a recovery. Failing the last node's drain would make every shutdown an error, so
  it logs what its folder holds.
- **A first version raced:** a save that was replaced during the look seemed to need nothing. A node now looks again if its packs have changed meanwhile.
- **It also left the receipts behind,** as a model's independent test of the fix showed: once all old nodes had gone, no disk could name the save. Guards now send the
  receipt after the packs, and a node leaves only once the new holders have stored it.
- **Tests:** `tests/state/test_every_state.py` drains and crashes holders in ten states. `tests/recon/recovery/test_changing_nodes.py` uses real nodes.
