---
topic: Bugs
summary: A command takes the further save of a run that the registry lost, though another run has begun
---

# A lost job's late save was ignored

- **Found by:** an independent test, which a model ran.
- **How it showed:** The registry was restored from a backup older than the job, and the command was run again before the save's holders were up. A new run began, and no later command took the save of iteration 5200.
- **Cause:** A command took an unknown run only if its epoch was later than the record's, and the new run's epoch is soon as late.
- **Fix:** It also takes a whole save that is ahead of the job's first run, unless the registry has forgotten a job of that epoch on purpose.
- **Without a new command:** A waiting command asks each node that comes for its runs of the job. If one is whole, ahead and has the same specification, one swap makes it the running job's. That also holds for a job that had finished once before, but not after `--restart` or a cancel. When the job finishes or is cancelled, the other runs' packs and drafts are deleted.
- **A first version** looked for the job again, as a new command would. A model's retest showed that this revived a job that was cancelled meanwhile, failed a second command, and needed the scan. It also let an earlier release's run displace a sound one, and then be refused. Such a run now replaces only one without a whole save (`test_lost_runs.py`).
- **What can't be done:** To wait instead of beginning. While all holders are down, the job looks like any new one, which must start beside dead nodes. And a worker can't change the run, whose specification and drafts a command makes. So with no command attached, the lesser run goes on, and the further save stays for the next command.
- **Still open:** So the save ends unused if the lesser run finishes with no command attached, or passes it before the holders return. A waiting command also leaves it after an earlier cancel or `--restart`, or if the specifications differ. The volume is right, but saved iterations are solved again. No cure was built: workers would need the command's review of a run, and its drafts. `test_late_nodes_bring_a_lost_jobs_save_after_its_command_has_left` is expected to fail.
- **Also open, with default options:** An independent test, which a model ran, began the new run on one machine, where the cache didn't pay. The late save of iteration 240 had used the cache, so the specifications differed and the waiting command left it. Dropping the tolerance from the comparison is no cure, since the workers go by the one that they have read. `test_a_late_save_is_taken_though_the_new_run_chose_another_tolerance` is expected to fail. A second command does take that save, but the job counts as failed until it has submitted, so the first command ended with an error. No test shows that yet.
- **A moved work folder** whose registry was lost too began again, since its job's id had changed. An independent test, which a model ran, found the same of a large scan that was copied. Receipts are now matched by the scan and the options as well.
- **Cost:** A waiting command reads the roster every 2 s.
- **Tests:** `test_late_nodes_bring_the_save_of_a_job_that_the_registry_lost`, `test_a_lost_run_is_ahead_of_a_new_one_unless_the_user_began_again`, `test_a_job_resumes_in_a_folder_that_has_moved`.

**Also open, without a test of its own:** an independent test, which a model ran, found that an earlier release's late save is passed over even if it is sound. `choose` would have to review it first. That costs iterations, and the volume is right.
