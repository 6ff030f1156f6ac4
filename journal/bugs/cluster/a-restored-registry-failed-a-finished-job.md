---
summary: A job whose save has gone is done if its volumes bear its run's mark
status: fixed
release: 0.5.0
---

# A restored registry failed a job that had finished

- **Found by:** an independent test of the operator's tools, which a model ran.
- **How it showed:** The backup listed the job as running. Its save had been deleted at its end, so it failed and advised `--restart`, beside its finished volume.
- **Cause:** Only the registry was asked whether a job had finished.
- **Fix:** Each volume names the run that made it. If the save is missing and all volumes name this run, an election or a command records the job as done.
- **Limits:** The report has no figures. Nodes that can't see the volumes still fail the job, until its command is run.
- **Parts of `--out-on-nodes`:** Nodes name them one by one, and the backup's team need not be the last, so some parts don't prove all. Once a node has named its parts, it now notes how many of the volume's rows they hold. If those of the last epoch that wrote any add up, one swap records that epoch and the end, so no agent takes the parts for an earlier epoch's. It costs one more synced note a node.
- **A backup from before the first save:** An independent test, which a model ran, found that the job was solved again, or waited for its scan. The volumes are now looked at before an epoch without a save too. A live job looks the same between naming its volume and recording its end, and would lose its report. But it has posted that it is finishing, or has a command waiting, and is left alone.
- **Both together, if the nodes return one by one:** The first ones began a new epoch, and the job was solved again. The last node can't simply record the end, since that epoch may be replacing some parts, and a mixture could lack rows. So it only ends the epoch. The election then asks the nodes that have left it, and records the end if they hold all the earlier parts, with the wanted pixel size, and none has begun later ones. Each note now has that size, and an agent marks it once the registry says that the job is done. A first version did without that mark. It also ended a live job whose leader had lost the registry just before the end, and lost its report's figures, as `test_so_is_a_leader_that_alone_cannot_reach_the_registry` showed.
- **Tests:** `test_a_job_that_has_finished_since_the_backup_is_done`, `test_a_job_that_has_left_all_its_parts_since_the_backup_is_done`, `test_a_finished_job_is_done_though_the_backup_predates_its_first_save`, `test_and_though_it_has_begun_again_before_the_last_of_its_parts_comes`.
