---
summary: The command that makes room knows the initial volume
status: fixed
release: 0.5.0
---
# Restarting a warm start on a full disk crashed

**Found by** an independent test of the operator's tools, which a model ran.

**How it showed.** `--restart` with `--initial` ended in an `AssertionError`, and freed nothing.

**Cause.** That path made the job's identity without reading the initial volume.

**Fix.** It reads it, as the usual path does.

**Tests.** `test_a_warm_start_can_be_restarted_on_a_full_disk`.
