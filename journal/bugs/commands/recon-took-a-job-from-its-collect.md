---
summary: The first command is refused while jobs collect waits for its job
status: fixed
release: 0.5.0
---
# recon took a job from its collect

**Found by** an independent test of the operator's tools, which a model ran.

**How it showed.** The collect said that it had written a volume, but its own output didn't exist.

**Cause.** A collect is refused beside a command, but not the reverse. The command moved the output back.

**Fix.** The command is refused too.

**Tests.** `test_the_first_command_does_not_take_a_job_from_its_collect`.
