---
summary: ISTA with a hard threshold ended up to 9% off; a blend's residual is now also capped at 3e-5 of the input
status: fixed
release: 0.5.0
---

# A hard threshold amplified the errors of a fixed step

**Found by.** An independent test of the cache's fixes, which a model ran.

**How it showed.** ISTA with a hard threshold on a cosine transform, declared as `"fixed-step"`, ended 3.0% off in silence. Keeping the largest terms left up to 9%, and pulling values to whole numbers 6.5%.

**Cause.** Such a prior jumps. An error decides on which side of the jump a value falls, and where the data hardly constrain that value, it stays there.
Median and bilateral filters and a smooth double well have no jump, and none of their 311 solves ended over 0.2% off.

**Fix.** The chance grows with the error, so a blend's residual must also be under 3e-5 of the input's norm. The cache can't see the prior, so that holds for every `"fixed-step"` solver.

ISTA and ADMM under the three priors that jump, on four operators, through `wrap` and split operators. The last column is for 48 ordinary convex solves.

| Rule | Over 2% off | Ordinary hits |
|---|---|---|
| Before | 20 of 1,903 | 24% |
| Hits only in the last 50 iterations | 1 of 403, where there were 5 | about a third fewer |
| In the last 20 | 0 of 403, at worst 1.3% | about half as many |
| A tenth of the cap by the faintest part | 2 of 1,903 | 16% |
| A hundredth | 0 of 1,903 | 4% |
| The result's error under 1.5e-6 of it | 0 of 718 | 11% |
| The residual under 1e-5 of the input | 0 of 518 | 14% |
| **Under 3e-5** | 0 of 718, at worst 0.2% | 18% |

The last three sets hold 18 samples that had failed under another rule. An independent measurement, by a model, found that the cap takes the fixed-step families from 24.4% of hits to 15.7%.

**What remains.** No cap makes the chance zero, since a value can lie arbitrarily near a jump. With no cache, noise of 1e-7 in the results moved one ADMM with a median filter by 4%.
So the manual still advises leaving such solvers undeclared.

| Floor on hits that was lowered | Before | After | Measured |
|---|---|---|---|
| ISTA on a sample in air | 14% | 6% | 7.5 to 11% |
| SIRT | 30% | 18% | 21% |
| A diagonal operator; with threads; with dim chunks | 30%, 25%, 10% | 17%, 13%, 7% | 19%, 16%, 9% |

The test of a new owner's hits in `test_handover.py` lifts the new cap, so that it still has hits to compare.

## A chunk that hardly moves

A review by a model noticed that [such a chunk's unblended hits](../../decisions/own-solver/cheap-calls.md#one-entry-for-a-slow-chunk) skipped this cap, and FISTA's caps too. With a weak operator, a warm start and a hard threshold, 2 of 800 drawn ISTAs ended 2.3 and 7% off, and 7 of 500 of a harder kind over 2%.

| Rule, on 140 of the drawn solves | Over 2% off | Error in nine of ten | Hits |
|---|---|---|---|
| What the lag withholds stays under 3e-5 of the input | 1 | under 5e-4 | 81% |
| Under 5e-6 | 1 | under 4e-4 | 81% |
| **Blends, as for any chunk** | 0 | under 5e-7 | 73% |

A lower limit fails since the keys' rounding hides the path's turn. The cap on the residual itself would leave no such hit, so they are gone, with their code. None of the 500 is now off course.

**Cost.** Results of 4 MB that take 2 ms ran 1.10 to 1.15 times as fast through those hits. A blend costs as much as that, so the cache now steps aside.
The tests of that path went with it. `tests/cache/test_drifting.py` has the hard threshold.

**Test.** `test_a_fixed_step_keeps_its_course_under_a_hard_threshold`, which was an expected failure.
