---
topic: Bugs
summary: A job whose save has gone is done if its volumes bear its run's mark
---

# A restored registry failed a job that had finished

- **Found by:** an independent test of the operator's tools, which a model ran.
- **How it showed:** The backup listed the job as running. Its save had been deleted at its end, so it failed and advised `--restart`, beside its finished volume.
- **Cause:** Only the registry was asked whether a job had finished.
- **Fix:** Each volume names the run that made it. If the save is missing and all volumes name this run, an election or a command records the job as done.
- **Limits:** The report has no figures. Nodes that can't see the volumes still fail the job, until its command is run. Parts of `--out-on-nodes` are not recognised, since no node knows how many there were. They stay on the disks.
- **Test:** `test_a_job_that_has_finished_since_the_backup_is_done`.
