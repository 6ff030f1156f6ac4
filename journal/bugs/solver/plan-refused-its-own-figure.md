---
summary: `plan` refused a small job for a `--memory` that nobody had given
status: fixed
release: 0.3.0
---

# `plan` refused a small job for a `--memory` that nobody had given

**Found by** an independent check of the tests, by a model.

**Cause.** Without a limit, `plan` took the memory for full speed. A small job needs more than that for the geometry's checks.

**Fix.** That figure is now at least the least `--memory`.

**Cost.** None.

**Test.** `test_a_small_job_is_planned_without_a_limit`.
