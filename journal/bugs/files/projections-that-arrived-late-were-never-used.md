---
summary: The projections that a large scan's job leaves out count in its content
status: fixed
release: 0.5.0
---
# Projections that arrived late were never used

**Found by** an independent test of parameter files, batches and warm starts, which a model ran.

**How it showed.** 26 empty projections of a large scan were written after its job had stopped. The job resumed without them, 1.0% off.

**Cause.** The digest that recognises a touched scan is taken by the nodes, which don't read what screening left out.

**Fix.** The command stores a digest of those projections. A job of an earlier release has none, but its scan is [screened again](../upgrades/an-earlier-releases-wrong-work-was-delivered.md).

**Tests.** `test_projections_that_arrive_after_they_were_left_out_make_another_job`.
