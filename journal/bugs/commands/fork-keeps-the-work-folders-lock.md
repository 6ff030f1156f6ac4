---
summary: A program that forked during `reconstruct` got an error for a finished job
status: fixed
release: 0.3.0
---

# A program that forked during `reconstruct` got an error for a finished job

- **Found by:** the independent test of the clients, run by a model.
- **How it showed:** With a `multiprocessing.Pool` made meanwhile, the call ended with "another nearhit command ... is
  using" the work folder.
- **Cause:** The child inherited the folder's lock, which was released only by closing it.
- **Fix:** It is unlocked explicitly, and a busy folder no longer fails a job that has finished.
- **Cost:** None.
- **Tests:** `test_a_forked_child_does_not_keep_the_work_folder`.
