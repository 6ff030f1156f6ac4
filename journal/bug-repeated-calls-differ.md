# A call that was repeated within an iteration got another answer.

The independent test of clients, run by a model, saw differences of one bit at once, 2e-5 after another call, and 4e-4 through a split operator.

- The blending loop is chosen by the output's address, and only the AVX-512 one fused multiply and add. None does now.
- A location remembered only its last answer. It now remembers the round's, and keeps the entries behind them until the round ends.
- Split operators remembered nothing. They now repeat the latest answer, and copy the first when a second call is about to replace it. Any other repeat is computed exactly, and so can differ from an approximate answer: keeping all would take a volume for each inner step. Blends cost one more read, to seal them.

A repeat that passes the deadline is still computed.

Tests: `test_a_call_that_is_repeated_within_an_iteration_gets_the_same_bits`, `test_a_split_operator_repeats_its_answer_within_an_iteration`.
