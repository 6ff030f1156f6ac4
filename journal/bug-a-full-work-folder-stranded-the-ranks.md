# Under a launcher, a full work folder made a finished job exit 1, and the other ranks never ended

- **Found by:** independent testing by a model.
- **How it showed:** The work folder's disk filled during the solve. The volume was whole, but rank 0 printed only the registry's error, and the other ranks held the allocation.
- **Cause:** Rank 0 ends the cluster by writing to the registry. That error replaced the job's outcome, and the others never heard.
- **Fix:** If it can't post the end, it makes an empty file in the registry's folder, which takes no block, and the others take that for the end. The registry's error is dropped.
- **What failed:** Deleting the call instead. An independent retest, run by a model, found that the ranks then left whenever the registry was missing for a moment, as in a restore.
- **Limit:** If the disk refuses even an empty file, the other ranks wait until it has room, or until the launcher ends them. A retest, by a model, showed that with no free inode. It is open, and `test_the_end_is_heard_without_a_free_inode` is expected to fail.
- **Cost:** Rank 0 then waits its full 5 s for the others, which can't record that they have left.
- **Tests:** `test_all_ranks_end_well_although_the_registry_is_full` and the one after it.
