---
summary: A job that finished while etcd was full left its saves on the disks for good
status: fixed
release: 0.3.0
---

# A job that finished while etcd was full left its saves on the disks for good

- **Found by:** the independent test of clusters, run by a model.
- **How it showed:** Sixteen packs stayed after etcd was mended, and no job was listed.
- **Cause:** The command deleted the record to end the job, and sweeps leave unknown runs alone.
- **Fix:** It first tells the nodes that this run has finished. If a node of a standing cluster is down, the record
  stays for the leader to mend.
- **Tried or rejected:** Sweeping unknown runs would delete what a restored registry needs.
- **Cost:** None.
- **Tests:** `test_a_finished_run_goes_on_the_commands_word`.
