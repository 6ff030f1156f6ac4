---
summary: A call that was repeated within an iteration got another answer.
status: fixed
release: 0.3.0
---

# A call that was repeated within an iteration got another answer.

The independent test of clients, run by a model, saw differences of one bit at once, 2e-5 after another call, and 4e-4 through a split operator.

- The blending loop is chosen by the output's address, and only the AVX-512 one fused multiply and add. None does now.
- A location remembered only its last answer. It now remembers the round's, and keeps the entries behind them until the round ends.
- Split operators remembered nothing. They now copy an approximate answer when another call of the iteration is about to replace it, and compute an exact one again. Copies after the first count in `memory`. Once half of that is used, the iteration's further calls are exact. The nodes vote on which call is repeated, since one node's rows can be the same in several. Blends cost one more read, to seal them.

**Open.** A repeat that passes the deadline is still computed, and so differs from a first answer that was approximate. Giving it that answer would be a hit after 5 ms, so no answer keeps both promises. `test_a_repeated_call_that_is_late_gets_the_same_answer` shows it. A review by a model suspected the same after an eviction; we could not produce that, with 48 locations in 0.5 to 4 MiB or with a second operator that floods the memory.

Tests: `test_a_call_that_is_repeated_within_an_iteration_gets_the_same_bits`, `test_a_split_operator_repeats_its_answer_within_an_iteration`, `test_a_split_operator_repeats_any_answer_of_an_iteration`.
