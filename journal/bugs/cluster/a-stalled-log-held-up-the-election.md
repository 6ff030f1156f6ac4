---
summary: With one node's disk stalled, the crash of another node's worker stopped the job
status: fixed
release: 0.3.0
---

# With one node's disk stalled, the crash of another node's worker stopped the job

**Found by** the independent test of saves, run by a model.

**How it showed.** The job stood still for 120 s, and the command ended without naming a node.

**Cause.** The worker on the stalled disk logged "epoch ended" before it stopped answering probes as still serving, so the election
waited for it. Its watchdogs also logged before they ended the process.

**Fix.** A worker logs through a queue, and a last thread gets 2 s to write what is left as the process ends (`recon/worker/worker_log.py`).
`faulthandler` holds the interpreter's lock while it writes, so the stacks go to memory first. The job now stands still for 1 s.

**Cost.** A worker that is killed may lose its very last line.

**Test.** `test_a_stalled_log_keeps_a_worker_neither_from_working_nor_from_ending` in `tests/recon/recovery/test_unfit_nodes.py`.
