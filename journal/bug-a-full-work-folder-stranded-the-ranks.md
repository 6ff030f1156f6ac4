# Under a launcher, a full work folder made a finished job exit 1, and the other ranks never ended

- **Found by:** independent testing by a model.
- **How it showed:** The work folder's disk filled during the solve. The volume was whole, but rank 0 printed only the registry's error, and the other ranks held the allocation.
- **Cause:** Rank 0 ends the cluster by writing to the registry. That error replaced the job's outcome, and the others never heard.
- **Fix:** If it can't post the end, it deletes its call, which takes no room, and the others take that for the end. The registry's error is dropped.
- **Cost:** Rank 0 then waits its full 5 s for the others, which can't record that they have left.
- **Test:** `test_all_ranks_end_well_although_the_registry_is_full`.
