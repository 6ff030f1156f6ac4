---
summary: An input that a batch had no time for was computed, and its repeat then got a near hit
status: fixed
release: 0.5.0
---
# A batch's leftover changed its answer

- **Found by:** an independent test, run by a model: about 2,380 of 4,800 repeats in a FISTA differed, by up to 0.5%. 0.4.0 did the same.
- **Cause:** The leftover's `put` was passed by and left no trace, so its repeat went through the gates as a first call.
- **Fix:** For the rest of that iteration, only identical inputs hit at that location.
- **Beside it:** A repeat inside a batch was read without a deadline, and so could make the batch's other hits late. Only `wrap` now does that, since it must return the first answer.
- **Cost:** Other inputs at a leftover's location get no near hits in that iteration.
- **Tests:** `test_the_repeat_of_a_batchs_leftover_gets_no_near_hit` and `test_a_repeat_stops_at_its_batchs_cutoff_and_keeps_its_answer` in `tests/cache/test_repeated_calls.py`.
