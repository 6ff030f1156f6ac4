---
summary: Repeated damage to offloaded state stopped some jobs and not others, and named no node
status: fixed
release: 0.4.0
---

# Repeated damage stopped a job, and named no node

**Found by** an independent test, run by a model. One job stopped at its third damage, and two others went on.

**Cause.** A node whose disk fails is left out, but a small team has to take it back. Its next failure then stopped the job, which suits a full disk but not a flipped bit.
So the outcome depended on which nodes were struck.

**Fix.** A failed read or write on a needed node is an ordinary recovery. The job stops only at the third failure without a new save. The second already makes it save
after one iteration, so a job that stops can make no progress. A disk without room still stops it at once. Each such error names the node.

**Rejected.** The usual limit of 25 futile recoveries would load the state 25 times over a lasting bad spot.

**Tests.** `test_a_job_that_needs_its_node_outlasts_repeated_damage` and `test_a_lasting_bad_spot_under_the_total_is_never_computed_on`.
