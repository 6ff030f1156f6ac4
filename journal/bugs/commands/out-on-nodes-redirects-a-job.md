---
summary: A second command with `--out-on-nodes` redirected a running job
status: fixed
release: 0.3.0
---

# A second command with `--out-on-nodes` redirected a running job

- **Found by:** the independent test of deletion, run by a model.
- **How it showed:** The first command ended with status 0, and its `--out` was missing or was the old volume.
- **Cause:** The option was not in the id, and the leader read the latest command's specification before writing.
- **Fix:** It is in the id, and a run keeps it. A later command renews only the scan's place and the volumes' labels.
- **Cost:** Adding or dropping the option starts a new job.
- **Tests:** `test_a_job_is_not_redirected_to_the_nodes`.
