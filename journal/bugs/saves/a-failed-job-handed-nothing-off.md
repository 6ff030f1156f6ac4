---
summary: A launcher's job that stopped with an error could not resume on other machines, and nothing said which it needed
status: fixed
release: 0.3.0
---

# A launcher's job that stopped with an error could not resume on other machines, and nothing said which it needed

**Found by** an independent test of the operator's tools, run by a model, on real Slurm with `NEARHIT_DATA_DIR`. 0.2.0 has it too.

**How it showed.** The next allocation said that the save was "on node0 and node1", which were its own ranks, and advised `--restart`.

**Cause.** Only a signal led to the hand-off. A save's holders are named by rank, and each launch reuses those names.

**Fix.** Whichever rank reports the job's error first copies its last save to the work folder. If rank 0 is lost, the other ranks keep their nodes up for that.
If the copy fails, as it does in a launch that can't reach the save, the error names the machines, which the work folder records.

**Cost.** With saves on local disks, the error comes after that copy, which takes room in the work folder.

**Limits.** There is one attempt, since a full disk that stopped the job stops the copy too. A command that is itself stuck on a disk still ends after 5 s, copied or not.
The machines of 0.2.0's launches aren't recorded.

**Tests.** `test_a_job_that_fails_resumes_on_other_machines` and `test_a_launch_that_cannot_reach_the_save_names_the_machines_that_it_needs`.
