---
summary: After a restore, a node that had been down sent the job back to the backup's save
status: fixed
release: 0.3.0
---

# After a restore, a job went back to the backup's save

- **Found by:** the independent test of the operator's tools, run by a model.
- **How it showed:** A node crashed after the registry's backup, and returned with the restore. With no command running, the job went on from iteration 0
  without a word, although iteration 500 was on two disks.
- **Cause:** An election asked the disks for their [receipts](restored-registry-loses-saves.md) only if the record's save was missing. The node that had been down still held it.
- **Fix:** Every election asks first.
- **A limit:** Receipts follow the commit. If all nodes stop between the two and the registry is then restored, the job goes on from the save before. The run that made that save
  never showed it, but a resumed one does. A needless extra resume in the test's first version met this once, and was removed. That hid [a worse fault](a-resume-deleted-the-save-that-the-receipts-named.md); the resume is back.
- **Cost:** One more call to each node in a recovery. A stalled disk can hold that up for 2 s.
- **Test:** `test_nodes_find_the_last_save_without_a_command`, where the old save is still held.
