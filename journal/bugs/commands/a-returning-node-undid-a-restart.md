---
summary: The record notes `--restart`, so that no run that was out of sight then takes the job back
status: fixed
release: 0.5.0
---

# A returning node undid `--restart`

- **Found by:** an independent retest of [the cure for late saves](../saves/a-lost-jobs-late-save-was-ignored.md), which a model ran. That cure had made it.
- **How it showed:** The registry had lost a job, whose holders were down. The user ran it with `--restart` and left. When the holders came, the job went over to their save. A later command without `--restart` did the same.
- **Cause:** Only the restarting command knew of the restart. Where there is a record, its ended run tells of it, but here there was none.
- **Fix:** The record notes that its run began with `--restart`. Such a run gives way only to one that began after it, which a second restore can hide. Each run's receipts list the ten that it follows. The given-up saves are deleted when a command sees the job end.
- **A retest**, which a model ran, showed that a run which began after the job had been forgotten lists none, so that a restore hid its save. A restart no longer counts once every disk has answered without that run's own save (`test_nor_one_that_began_after_it_had_ended_and_was_forgotten`).
- **Rejected:** Ordering the runs by their epochs. The lost run's are the later after any recovery, as in the test.
- **Formats:** One more field in the record, and one more finding in receipts. Both may be absent.
- **Tests:** `test_a_restart_is_not_undone_once_its_command_has_left`, `test_a_restart_gives_up_an_unseen_run_of_any_epoch_but_not_one_that_follows_it`.
