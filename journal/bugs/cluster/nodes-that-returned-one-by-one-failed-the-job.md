---
summary: After `cluster down`, nodes that came back more than 30 s apart failed the unfinished jobs
status: fixed
release: 0.3.0
---

# After `cluster down`, nodes that came back more than 30 s apart failed the unfinished jobs

**Found by** the second independent test of the operator's tools, run by a model.

**Cause.** The first node to return could not reach the save, and after 30 s stopped the job. With no command, nobody resumed it.

**Fix.** If no node of the last team has stayed up, and no command answers, a standing cluster's job goes on waiting. That covers a power cut too.
A command still gets the error after 30 s.

**Cost.** Such a job keeps its place until another has waited 120 s for it.

**Test.** `test_a_job_waits_for_nodes_that_return_one_by_one` in `tests/recon/recovery/test_unfit_nodes.py`.
