---
summary: `jobs cancel` says so if the job had finished
status: fixed
release: 0.5.0
---

# A late cancel claimed to have cancelled

- **Found by:** a script of an independent retest, which a model ran. It reported that a cancelled job had come back.
- **How it showed:** `jobs cancel` printed "cancelled", and the job was then listed as done, with its volume.
- **Cause:** The job had finished before the cancel, which rightly changed nothing. The message was printed in any case.
- **Fix:** It says that the job had finished, and that its volume stays.
- **Test:** `test_a_finished_jobs_parts_are_reported_where_their_folder_has_moved`.
