---
summary: A command that waited for a work folder got it just after it had been removed
status: fixed
release: 0.3.0
---

# A command that waited for a work folder got it just after it had been removed

**Found by** an independent test of the operator's tools, run by a model: 25 of 64 commands that shared a `--work-dir` failed with "No such file or directory".

**Cause.** The command opened the cluster and then waited for its lock, which the other command deleted with the rest. The same mistake lay the other way round:
a command decided to remove the folder before it held the lock, so it could have removed a job that came in between.

**Fix.** A lock counts only if it is still the folder's, and the cluster is opened after that. The folder is removed only if its jobs, read again under the lock, are the same.

**The first fix was incomplete,** as a retest by a model found in 2 of 72 commands. The one that tidied up could still get a deleted lock, and then read a new cluster with the old secret.
It now checks its lock in the same way, and a failure to tidy up no longer fails the command.

**Cost.** None.

**Tests.** `tests/cluster/test_shared_work_folder.py`.
