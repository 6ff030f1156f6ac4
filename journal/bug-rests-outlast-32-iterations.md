---
topic: Bugs
summary: A location where reuse has not paid can rest for far longer than 32 iterations.
---

# A location where reuse has not paid can rest for far longer than 32 iterations.

**Open.** A review by a model found it. It costs hits, and never changes an answer.

**Cause.** When its rest ends, a location still waits until the loss budget can pay for its trial. With 16 locations whose lookups cost a fifth of a computation, some are not tried again in 400 iterations.

**Why it stays.** A trial needs four calls to reach a hit. One in every 32 iterations would lose 2.5% of the time at that cost, and over the promised 5% once a lookup costs two fifths of a computation.

**What failed.** We forced trials past the budget every 32 iterations, on the tests' simulated clocks. Four calls found a lone location's hits (0.63 of the uncached time), but solves without hits took 1.025, 1.07 and 1.24 times as long where a lookup costs 0.2, 0.6 and 2 computations. One call can never hit, and still took up to 1.06. We undid both.

**Since then** trials go to the locations that have waited longest, so none is left out for good: [exact-repeats](exact-repeats.md).

**Test.** `test_every_resting_location_is_tried_again_within_32_iterations`, an expected failure.
