---
summary: A falsely declared FISTA got no closing error if the cache stepped aside just after the hit that harmed it.
status: fixed
release: 0.3.0
---

# A falsely declared FISTA got no closing error if the cache stepped aside just after the hit that harmed it.

We found it in rerunning a retest's case with the cost rule on. Of 12 runs on a loaded machine, 8 had no hit, 3 got the error, and one ended 29% off in silence.

**Cause.** A split operator that has stepped aside makes no keys, so it doesn't see the solver reject its step. `wrap` had the same fault, where a hit saved no more than it cost or the budget ran out.

**Fix.** After a stale or rounded result under FISTA's gates, the next ten calls are followed even if reuse no longer pays (`REACTION`). They get exact results, so the watch ends. Ten calls cover the slowest fall that counts as a restart.

**Cost.** Up to ten more lookups each time that a declared FISTA's location steps aside soon after a hit. The loss budget is charged for them.

**Tests.** `test_a_step_may_be_rejected_after_a_split_operator_has_stepped_aside`, and the two after it.
