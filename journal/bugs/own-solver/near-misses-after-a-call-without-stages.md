---
summary: After one `apply` without `stages`, near misses added a step twice.
status: fixed
release: 0.3.0
---

# After one `apply` without `stages`, near misses added a step twice.

The independent test of clients, run by a model, saw errors of 1e-3 instead of 2e-7.

That call renewed the result but not the held input from which differences start. The held state is now dropped on such a call, and on an exception in a near miss. The cost rule also read the bits of the wrong call, and could raise `IndexError`; each call's measurements now carry their own. The exception did no harm in our test even before the fix.

Test: `test_near_misses_stay_right_after_a_call_that_took_another_way`.
