---
summary: `jobs cancel` in the folder that a job was copied from deleted the saves and draft of the copy
status: fixed
release: 0.3.0
---

# `jobs cancel` in the folder that a job was copied from deleted the saves and draft of the copy

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** A cluster's folder was copied to a larger disk, the job went on there, and the old folder was freed with `jobs cancel`. Nodes with `--data-dir` lost every save,
even those that only the copy had made. A private job lost its draft, and failed after its last iteration.

**Cause.** Only a copy's records name the other folder. The original can't know that it was copied.

**Fix.** A node's data folder and a draft's folder note which cluster folder last used them (`cluster/last_user.py`). `cancel` spares them if that is another folder which still needs the run.

**Limit.** The note is a path, so the copy must be visible under it where `cancel` runs. A full disk keeps the earlier note.

**Cost.** One small synced file for each node's start in another folder, and for each draft.

**Tests.** `tests/recon/recovery/test_moved_folders.py`.
