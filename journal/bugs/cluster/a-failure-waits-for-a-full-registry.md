---
summary: With the registry's disk full too, a volume that can't be written ends the command only after two minutes
status: fixed
release: 0.3.0
---

# A failed write is reported late if the registry's disk is full too

- **Found by:** the independent test of the operator's tools, run by a model.
- **How it showed:** The disk of `--out` and its work folder filled during the solve. The command stood at "writing" for two minutes. Its error then named the
  registry's full disk, but not the volume. Nothing was lost.
- **Cause:** A worker reports a failure through the job's record. Without that, the command waits its 120 s for a recovery.
- **Rejected at first:** Telling the command directly, as a refusal does. A refusal is the whole team's verdict, but a failure is one node's, and only the registry
  knows whether that node has been replaced. A cut-off node could then end the command of a healthy job.
- **Fix:** The worker does tell the command, with its epoch. The command ends only if the registry takes none of its own writes either, and it has heard of no later epoch. No recovery is possible then, and the job's record is left as it is.
- **Test:** `test_a_volume_that_cannot_be_written_is_named_without_the_registry`.
