---
topic: Bugs
summary: A command takes the further save of a run that the registry lost, though another run has begun
---

# A lost job's late save was ignored

- **Found by:** an independent test, which a model ran.
- **How it showed:** The registry was restored from a backup older than the job, and the command was run again before the save's holders were up. A new run began, and no later command took the save of iteration 5200.
- **Cause:** A command took an unknown run only if its epoch was later than the record's, and the new run's epoch is soon as late.
- **Fix:** It also takes a whole save that is ahead of the job's first run, unless the registry has forgotten a job of that epoch on purpose.
- **Still open:** It takes a new command. A worker can't change the run, whose specification and drafts a command makes. A job whose record lists an ended run still goes by epochs, and the displaced run's packs stay on the disks.
- **Tests:** `test_late_nodes_bring_the_save_of_a_job_that_the_registry_lost`, whose second case is expected to fail.
