---
summary: A disk that was full for a moment ended the job, if the command's log lay on it
status: fixed
release: 0.3.0
---

# A disk that was full for a moment ended the job, if the command's log lay on it

- **Found by:** independent testing by a model.
- **How it showed:** With `> recon.log 2>&1` on a disk that filled for 20 s, the command ended with status 1 and no message, and its private cluster with it. A closed pipe did the same.
- **Cause:** Printing a note or a line of progress raised into the wait for the job.
- **Fix:** Every command drops what its standard error won't take, and `recon` does so with its summary too. Other commands' standard output is their result, so there a failed write still fails.
- **Cost:** Those lines are lost.
- **Test:** `tests/recon/command/test_lost_output.py`.
