---
summary: A solve that had done its iterations stood still for a save that it then deleted
status: fixed
release: 0.6.0
---

# A finished solve waited for a save

**Found by** a model's test that slowed one disk of three to 1.2 MB/s.

**Cause.** Every job was to commit two saves. One that had fewer waited for the running save at its last iteration, began another, and waited again before it named its volume.
Each wait could last 10 s and more. The manual never promised two saves, and the second wait protected nothing, since the volume was already written.

**Fix.** The second wait is gone. At the last iteration a job waits at most 2 s, and only if its saves are expected to take less than that. Three waits remain, as each has a use:
under `--save-every`, for a warm start that has no save and may replace its start, and when a volume can't get its name, so that the job fails with its latest save.

**Not taken.** With no wait at all, a job of a few seconds would often have no save of its state beside the writing, and after a failed write would begin again.

**Test.** `test_a_finished_solve_hardly_waits_for_a_slow_save`.
