---
summary: Steering confirmed a new length for a job that had just finished
status: fixed
release: 0.7.0
---

# Steering confirmed a new length for a job that had just finished

**Found by** an independent record of a cluster, which a model ran. In a job's last second, `jobs set --iterations 200` said so and exited with 0, but the volume had 30.

**Cause.** The job was no longer running, so the command took it for a stopped one. It saw the end, withdrew its request, and still returned the length.

**Fix.** Unless the leader has answered, an ended job is an error.

**Test.** `test_a_job_that_ends_just_then_confirms_no_new_length`.
