---
summary: One silent link to the command or to etcd hung a job, and a wait that the leader didn't share blocked the queue
status: fixed
release: 0.3.0
---

# One silent link to the command or to etcd hung a job, and a wait that the leader didn't share blocked the queue

**Found by** the independent test of the cluster, run by a model. A node that couldn't hear the command waited for what would have been 11 hours, without a word.
A leader that couldn't hear a healthy etcd saved nothing more. A job that lacked its command never went behind, if its leader saw the files.

**Cause.** Only links between workers were judged, only the leader's waits were reported, and the wait for the command counted tries.

**Fix.** `recon/worker/outside.py`. A worker that waits in vain asks its neighbours to call the same party. If they get through for 15 s, it ends the epoch and is left out.
If nobody does, the team waits as before. Each wait is passed up the tree, so the leader's notice speaks for all. The hour's patience is on the clock.
A second committer for a cut-off leader was rejected: two nodes would then decide what is saved.

**Cost.** A few empty messages a second, only while somebody waits.

**Tests.** `tests/recon/recovery/test_outside_waits.py`.
