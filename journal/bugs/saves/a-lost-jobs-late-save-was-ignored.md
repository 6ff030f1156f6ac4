---
summary: A command takes the further save of a run that the registry lost, though another run has begun
status: fixed
release: 0.5.0
---

# A lost job's late save was ignored

- **Found by:** an independent test, which a model ran.
- **How it showed:** The registry was restored from a backup older than the job, and the command was run again before the save's holders were up. A new run began, and no later command took the save of iteration 5200.
- **Cause:** A command took an unknown run only if its epoch was later than the record's, and the new run's epoch is soon as late.
- **Fix:** It also takes a whole save that is ahead of the job's first run, unless the registry has forgotten a job of that epoch on purpose.
- **Without a new command:** A waiting command asks each node that comes for its runs of the job. If one is whole and ahead, one swap makes it the running job's. That also holds for a job that had finished once before, but not after `--restart` or a cancel. When the job finishes or is cancelled, the other runs' packs and drafts are deleted.
- **A first version** looked for the job again, as a new command would. A model's retest showed that this revived a job that was cancelled meanwhile, failed a second command, and needed the scan. It also let an earlier release's run displace a sound one, and then be refused. Such a run is now reviewed first (`test_lost_runs.py`).
- **A second version** took only a run with the very same specification, since workers read theirs once. Independent tests, which a model ran, showed what that left: a save that had used the cache, where the new run had begun on one machine without it; a sound save of 0.4.0; and any save once the command had left. A second command did take the first kind, but marked the job failed meanwhile, which ended the waiting one.
- **Its cure:** A lost run's specification is stored under the run's name, and the record says which one holds. So the one swap changes both, and no crash can pair a save with another run's corrections. Workers and all commands read the specification again when the run changes. The waiting command reviews an earlier release's run beforehand, and says why if it refuses it. That can take long, so it looks again whether the save is still ahead. A second command joins the job first, and then does the same. With no command, a holder's own worker makes the swap, if the runs differ at most in the cache.
- **What can't be done:** To wait instead of beginning. While all holders are down, the job looks like any new one, which must start beside dead nodes. And an earlier release's run needs a command, since its review needs the scan.
- **A moved work folder** whose registry was lost too began again, since its job's id had changed. An independent test, which a model ran, found the same of a large scan that was copied. Receipts are now matched by the scan and the options as well.
- **Cost:** A waiting command reads the roster every 2 s. Reading a specification may take one more read of the record.
- **Tests:** `test_a_late_save_is_taken_though_only_its_run_used_the_cache`, `test_a_command_that_finds_a_further_save_does_not_stop_a_waiting_one`, `test_an_earlier_releases_late_save_is_taken_if_sound`, `test_late_nodes_bring_the_save_of_a_job_that_the_registry_lost`, `test_a_lost_run_is_ahead_of_a_new_one_unless_the_user_began_again`, `test_a_job_resumes_in_a_folder_that_has_moved`.
