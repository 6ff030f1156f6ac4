---
summary: After a registry was restored, a job that had saved since could not resume
status: fixed
release: 0.3.0
---

# After a registry was restored, a job that had saved since could not resume

- **Found by:** the manual's own limits; shown by the independent test of the operator's tools, run by a model.
- **How it showed:** The record named a save that had been collected, so the job failed and advised `--restart`. A newer
  job was unknown.
- **Cause:** Only the registry knew which save was the last.
- **Fix:** Each disk, and the hand-off folder, syncs a sealed receipt of a commit before it deletes older packs. It
  holds the save's manifest, the settled geometry and the content's digest. An election that has no save, or misses it,
  and every command, take the newest receipt and raise the epoch above all that the disks have seen.
- **Cost:** One small synced file for each disk and save, and one call to each node when a command or a first epoch
  starts. A job that the registry had never heard of reports no misfit, since the 100 kB of sampled pixels are not in
  the receipt.
- **Saves of earlier releases** have no receipts. If the record's save has gone, the disks look through their packs for manifests, and the newest whole
  save is taken. A manifest is stored only after its tiles, so it is a true state even if it was never committed. Its checksum is lost with the record, so two
  copies must agree. That needs a record with some save: without one, the geometry that was solved is unknown, and the job begins again.
- **A whole work folder from a backup** counts as a copy, and its folders in `NEARHIT_DATA_DIR` got links to the packs but not to the receipts, so it advised `--restart`
  (found by an independent test, run by a model). It now finds the save by its manifests, as above. Linking the receipts was our first fix, and wrong: epochs mean
  nothing between two copies, and a retest showed a used copy sending the original back from iteration 820 to 180. So a backup that holds a whole save of its own goes on from that.
  Others now get the receipts [as hints](a-restored-work-folder-began-again.md).
- **Tests:** `test_a_job_resumes_from_the_disks`, `test_a_work_folder_from_a_backup_resumes_from_the_local_disks`, and `tests/state/test_restored_records.py`.

A second independent test, run by a model, found two more faults for a job that the restored registry doesn't know.

- Nobody restored its second copies while it waited for its command. An idle job's guard now goes by its own disk's receipt, if that is newer than the record.
  It doesn't hand the receipt on, so the save is no longer found once every disk that had one is lost. The test is `test_an_idle_save_is_guarded_by_its_receipt`.
- If a part of its save was out of reach, the command began again without a word. It now waits for those nodes and names them, and `--restart` deletes the rest.
  The test is `test_a_lost_records_save_that_is_partly_out_of_reach_is_waited_for`.
