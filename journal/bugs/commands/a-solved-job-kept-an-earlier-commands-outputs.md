---
summary: A solved job that waits for a command writes what that command asks for
status: fixed
release: 0.5.0
---

# A solved job kept an earlier command's outputs

- **Found by:** an independent test of the jobs' records, which a model ran.
- **How it showed:** Without shared files, a solved job waited for a command. If that one had another `--pixel-size`, path or `--overwrite`, the job failed and went back to its last save.
- **Cause:** The nodes read the outputs before the wait, and the command kept their leave to overwrite in place of its own.
- **Fix:** A command applies its own `--overwrite`. If it refuses to begin a draft, and the stored outputs have changed, the team begins those.
- **A limit:** If the outputs change in the midst of writing, the job goes back to its last save, but doesn't fail.
- **Test:** `test_a_solved_job_follows_the_command_that_it_has_waited_for`.
