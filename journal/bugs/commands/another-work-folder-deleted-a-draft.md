---
summary: The same command with another `--work-dir` deleted a running job's draft
status: fixed
release: 0.3.0
---

# The same command with another `--work-dir` deleted a running job's draft

**Found by** the independent test of deletions, run by a model. The first job failed after its last iteration.

**Cause.** Preparing a run's drafts deleted those of every other run, as if one cluster were the only one.

**Fix.** Drafts are deleted only by their run's name: when it finishes, or is cancelled or restarted. If two runs finish, the second needs `--overwrite`, or keeps its volume and says where.

**Cost.** If a work folder is deleted while its job writes the volume, the hidden `.partial` folder stays until its owner removes it.

**Test.** `test_another_clusters_run_leaves_a_draft_alone` in `tests/scans/test_volume_target.py`.
