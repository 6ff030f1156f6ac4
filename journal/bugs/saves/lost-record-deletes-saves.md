---
summary: A restored or missing registry made nodes and commands delete saves
status: fixed
release: 0.3.0
---

# A restored or missing registry made nodes and commands delete saves

- **Found by:** the independent test of deletion, run by a model.
- **How it showed:** Restoring a registry that held an earlier run deleted the newer run's packs. With `registry/`
  missing, a refused command removed the work folder.
- **Cause:** A record of another run, or no record, was taken to mean that a run had ended.
- **Fix:** Records list the runs that have ended, and `may_delete` in `state/ledger.py` wants the run named. The sweep,
  the work folder's removal and every cancel go by it. Cleaning up no longer cancels a job whose end could not be
  recorded.
- **Cost:** A node that was down while an earlier release restarted a job keeps that old run's packs.
- **Tests:** `test_a_job_resumes_from_the_disks`, and `tests/state/test_restored_records.py`.

A second independent test, run by a model, found that a refused command still removed a work folder without a registry, if the saves were in `NEARHIT_DATA_DIR`.
They are useless without its secret. A command that fails now keeps any folder that it didn't make and that lists no job, and saves on the local disks count too.
The test is `test_a_refused_command_keeps_the_secret_of_saves_on_other_machines`.
