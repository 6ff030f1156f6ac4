---
summary: Cached solves under a blur, of many hundreds of iterations, or of few views changed faint features by up to 43%
status: fixed
release: 0.7.0
---
# Long or blurred solves moved faint features

**Found** by an independent test, which a model ran: `--detector-blur 2 --weighting 1` changed features by 18 to 32%. Our search for [the allow-list](../../decisions/reuse/an-allow-list.md) then found two more kinds.

| Kind | Worst spot: foreseen | Measured |
|---|---|---|
| 800 to 1,100 iterations | 55% | 43% |
| 9 to 57 views, with noise over 3% of the peak | 16% | 9% |
| 43 views of three pins, in the air beside their plate | 20%, and in half floats 41% | |

**Cause.** The rule listed what was known to be unsafe, and knew none of these. In the long solves the harm comes from the later cached iterations: three scans that foresaw 12 to 25% had 2 to 4% when they went on exactly after 120, as much as from the data term's last bit.
We guess that the kept gradient gathers single precision's errors, but did not trace it.

**Fix.** All three kinds lie outside the allow-list. A running job that is lengthened beyond 200 iterations clears its debts there, and makes the others exactly.

**Cost.** Between machines such jobs send eight times the bytes.

**Tests.** `test_all_else_is_solved_exactly` and `test_a_solve_that_is_lengthened_past_the_covered_iterations_ends_exactly`.
