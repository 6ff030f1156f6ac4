---
summary: A user's cancel ends whichever run the job has at the moment of the swap
status: fixed
release: 0.5.0
---

# A cancel missed a job that changed its run

- **Found by:** a model's review of cancels around [the change to a late save](../saves/a-lost-jobs-late-save-was-ignored.md).
- **How it showed:** Only in a test that forces the order. The job went over to another run just after the cancel had read its record. The cancel returned as usual, and the job ran on.
- **Cause:** The cancel named the run that it had read, so its swap spared the other.
- **Fix:** The user's cancel names no run, and tidies up the one that its swap ended.
- **Also tried:** Real commands were paused just before and just after their change of run, and cancelled. Both jobs stayed cancelled, and left no packs or drafts. The first command was making a folder of drafts that the cancel deleted, so its error was "cannot write", and didn't name the cancel.
- **Test:** `test_a_cancel_ends_a_job_that_changes_its_run_meanwhile`.
