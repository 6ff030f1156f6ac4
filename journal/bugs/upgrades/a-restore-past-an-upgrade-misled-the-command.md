---
summary: A command on a standing cluster ends at once, and truly, if a restored record waits for it
status: fixed
release: 0.5.0
---

# A restore past an upgrade misled the command

- **Found by:** an independent test of the operator's tools, which a model ran.
- **How it showed:** The registry was restored from before an upgrade, while the resumed job ran. Its command waited for two minutes, and then said that the save "could not be copied to None". Nothing was lost.
- **Cause:** Nodes mark an earlier release's job as interrupted until its command has migrated it. The waiting command took that for a stop by another rank, and tried a hand-off.
- **Fix:** On a standing cluster it ends at once, and says that the same command resumes the job.
- **Test:** `test_a_command_says_so_if_a_restored_registry_holds_its_job_back`.
