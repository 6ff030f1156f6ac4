---
summary: The answers kept for repeated calls took 101 MiB under `memory=` of 16 MiB
status: fixed
release: 0.3.0
---

# The answers kept for repeated calls took 101 MiB under `memory=` of 16 MiB

**Found by** the independent test of the clients, run by a model, with 1,500 inputs at each of 16 locations
in one marked iteration. The fix for repeated calls had caused it.

**Cause.** A location remembered up to 4,096 answers of an iteration, with their keys, and none was counted.

**Fix.** Each after the second counts as 8 KB among the client's records. When those fill half of its
memory, a location forgets its answers, as it did after 4,096.

**Cost.** A repeat of a forgotten call is a new call, whose answer can differ within the gates.

**Test.** `test_the_answers_of_a_long_iteration_count_in_the_clients_memory`.
