---
summary: Under a launcher, a full work folder made a finished job exit 1, and the other ranks never ended
status: fixed
release: 0.3.0
---

# Under a launcher, a full work folder made a finished job exit 1, and the other ranks never ended

- **Found by:** independent testing by a model.
- **How it showed:** The work folder's disk filled during the solve. The volume was whole, but rank 0 printed only the registry's error, and the other ranks held the allocation.
- **Cause:** Rank 0 ends the cluster by writing to the registry. That error replaced the job's outcome, and the others never heard.
- **Fix:** If it can't post the end, it makes an empty file in the registry's folder, which takes no block, and the others take that for the end. The registry's error is dropped.
- **What failed:** Deleting the call instead. An independent retest, run by a model, found that the ranks then left whenever the registry was missing for a moment, as in a restore.
- **No free inode:** A retest, by a model, showed that such a disk refuses even an empty file. Rank 0 now makes the file with its call, and renames it at the end.
  Removing a work folder now takes these files too; a mark used to keep the folder there.
- **Limit:** If the disk refuses a rename too, the other ranks wait until the launcher ends them.
- **Cost:** Rank 0 then waits its full 5 s for the others, which can't record that they have left.
- **Tests:** `test_all_ranks_end_well_although_the_registry_is_full` and the two after it.
