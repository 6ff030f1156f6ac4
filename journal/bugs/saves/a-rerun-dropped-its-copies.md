---
summary: The number of copies is part of the job's record, and a running job follows a later command's settings
status: fixed
release: 0.5.0
---

# A rerun dropped `--copies`

- **Found by:** an independent test of 0.4.0, which a model ran.
- **How it showed:** A running job ignored a second command's `--copies 3`. A queued job forgot the number when its command was run again without it. Two lost nodes then
  took the save.
- **Cause:** Workers read the settings once an epoch, and only a save remembered the number.
- **Fix:** The job's record keeps it, for the leader, the agents and the queue. The leader passes it to all ranks with each iteration's sums, and follows `--save-every`
  too. Spares look for another `--nodes` every 5 s.
- **Cost:** One more number in each sum, one more read by each spare every 5 s, and an optional field in the record.
- **A first version** had a drain wait for the old, higher number, which the leader no longer kept. A model's independent test of the fix found that.
- **Tests:** `test_a_running_job_has_the_number_that_was_last_given`, `test_a_queued_jobs_save_gets_the_copies_that_a_later_command_asks_for`, and
  `test_a_later_command_with_more_nodes_gets_them`.
