---
summary: A command checks its outputs before it stores anything, and an interrupted collect is undone
status: fixed
release: 0.5.0
---
# A refused collect changed its job

**Found by** an independent test of the operator's tools, which a model ran.

**How it showed.** `jobs collect A --out` job B's path was refused, but A then wrote B's file, and its volume ended up nowhere. A job without a save was cancelled by the same slip.

**Cause.** The moved specification was stored before the queue refused it, and the refusal cancelled any unsaved job, also one that the command had only joined.

**Fix.** `Run.submit` first looks for a running or queued job on its outputs, so `--restart` deletes nothing before such a refusal either. Only a job that the command has just made is cancelled. A collect that is refused, fails or is interrupted gives the job its own outputs again. `recon` checks memory and disk before it may cancel an earlier release's job.

**Left.** After SIGKILL of a collect, the job goes on to that collect's output, which was checked and is its own.

**Tests.** The last tests of `tests/recon/command/test_collecting.py`.

**After a second independent test.** SIGTERM and SIGHUP ended the process before it could undo anything. They now unwind it.
