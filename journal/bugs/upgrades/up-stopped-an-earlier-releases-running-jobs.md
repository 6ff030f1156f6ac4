---
summary: `cluster up` stopped the jobs of a 0.2.0 cluster that was still running
status: fixed
release: 0.3.0
---

# `cluster up` stopped the jobs of a 0.2.0 cluster that was still running

The independent test of the upgrade's fixes, run by a model, found it. To name the jobs that wait for their command, `up` also marked them as interrupted, a status that 0.2.0 takes for a damaged record. It now only reads, and this release's workers hold such jobs by themselves. It costs nothing.

Test: `test_naming_held_jobs_changes_no_record`.
