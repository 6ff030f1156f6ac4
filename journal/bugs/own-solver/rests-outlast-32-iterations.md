---
summary: A location where reuse has not paid can rest for far longer than 32 iterations.
status: fixed
release: 0.3.0
---

# A location where reuse has not paid can rest for far longer than 32 iterations.

**Open.** A review by a model found it. It costs hits, and never changes an answer.

**Cause.** When its rest ends, a location still waits until the loss budget can pay for its trial. With 16 locations whose lookups cost a fifth of a computation, some are not tried again in 400 iterations.

**Why it stays.** A trial needs four calls to reach a hit. One in every 32 iterations would lose 2.5% of the time at that cost, and over the promised 5% once a lookup costs two fifths of a computation.

**What failed.** We forced trials past the budget every 32 iterations, on the tests' simulated clocks. Four calls found a lone location's hits (0.63 of the uncached time), but solves without hits took 1.025, 1.07 and 1.24 times as long where a lookup costs 0.2, 0.6 and 2 computations. One call can never hit, and still took up to 1.06. We undid both.

**Since then** trials go to the locations that have waited longest, so none is left out for good: [exact-repeats](../../decisions/own-solver/exact-repeats.md).

**A second cause is fixed.** A location whose errors were far over their cap rested for up to 1.5 times the iterations so far, whatever the budget. That rest now ends after 32 (`test_a_location_rests_while_its_errors_are_far_over_their_cap`).

**`"fixed-step"` solves that step aside for good** have the first cause. We traced 128 solves of two chunks, with calls of 3 ms, on an overloaded machine. In the worst, a miss cost 1.2 to 4.4 ms, so three to five iterations spent the 20 ms that such a short solve may lose.
Hits begin after about 35, and a further trial takes 50 to over 140 iterations to earn. The loss was real, and already about 3% of the solve.

**Test.** `test_every_resting_location_is_tried_again_within_32_iterations`, an expected failure.
