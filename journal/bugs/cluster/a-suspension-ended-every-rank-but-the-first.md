---
summary: Suspending a launcher's job for over 10 s ended every rank but the first
status: fixed
release: 0.3.0
---

# Suspending a launcher's job for over 10 s ended every rank but the first

**Found by** an independent test of the operator's tools, run by a model, with `scontrol suspend` and under `mpirun`. The job went on with one node and saved nothing more, or failed for want of its local saves.

**Cause.** A rank timed its wait for rank 0 on the ordinary clock. On waking it found that it had been an orphan for too long, before it had looked again.

**Fix.** That wait now uses the clock that stops with the process. So do the others that judged a silence by the ordinary one: the ranks' meeting, the roll call,
the start of a machine's nodes, an agent's patience with its cache process, requests to etcd, and `preview`.

**Cost.** None.

**Test.** `test_ranks_that_are_suspended_together_all_go_on`.
