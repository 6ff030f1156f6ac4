---
topic: Bugs
summary: A job whose save has gone is done if its volumes bear its run's mark
---

# A restored registry failed a job that had finished

- **Found by:** an independent test of the operator's tools, which a model ran.
- **How it showed:** The backup listed the job as running. Its save had been deleted at its end, so it failed and advised `--restart`, beside its finished volume.
- **Cause:** Only the registry was asked whether a job had finished.
- **Fix:** Each volume names the run that made it. If the save is missing and all volumes name this run, an election or a command records the job as done.
- **Limits:** The report has no figures. Nodes that can't see the volumes still fail the job, until its command is run.
- **Still open:** Parts of `--out-on-nodes` are not recognised. They stay on the disks, and after 30 s the command stops and advises `--restart`. Nodes name their parts one by one, and the backup's team need not be the last, so some parts don't prove all. The disks would have to tell each part's rows and epoch, which changes their protocol. The record would also have to go back to that epoch, since agents delete a done job's parts from earlier ones. A mistake there would delete the volume, so no short cut was built. `test_a_job_that_has_left_its_parts_since_the_backup_is_done` is expected to fail.
- **Also open:** An independent test, which a model ran, restored a backup from before the first save. No save is missing then, so the job is solved again, or waits for its scan. The volume's mark alone won't do: a live job without a save looks the same between naming its volume and recording its end, and would lose its report. No cure was built. `test_a_finished_job_is_done_though_the_backup_predates_its_first_save` is expected to fail.
- **Test:** `test_a_job_that_has_finished_since_the_backup_is_done`.
