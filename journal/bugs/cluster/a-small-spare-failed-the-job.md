---
summary: A spare with too little memory was elected, which failed the job and then had its resume refused
status: fixed
release: 0.3.0
---

# A spare with too little memory was elected, which failed the job and then had its resume refused

**Found by** the independent test of clusters, run by a model.

**How it showed.** Three nodes of 600 MB ran a job. One was killed, a spare of 150 MB took its place, and the job ended with
"needs at least 176 MiB on each node", though the two survivors could finish it.

**Cause.** The election, the queue and the command each took the first nodes that were free, and asked only then whether they had the memory.

**Fix.** `capacity.team_for` gives all three the largest team that fits. A spare also no longer dismisses a team for nodes that can't join it,
and a team that the examination has outgrown ends its epoch if some of its nodes could go on.

**Cost.** None if the first nodes fit. Otherwise a job runs on fewer nodes than were asked for, where it used to be refused.

**Test.** `test_a_node_with_too_little_memory_is_never_chosen` in `tests/recon/recovery/test_unfit_nodes.py`.
