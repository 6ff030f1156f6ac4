---
summary: A split operator drops its results when autocast or another mode changes
status: fixed
release: 0.5.0
---

# A split operator ignored PyTorch's modes

**Found by.** An independent test of the clients, which a model ran.

**How it showed.** A call in full precision got the result of an earlier one under autocast, bit for bit, 0.31% off.

**Cause.** Other operators put the modes in each entry's scope. A split operator keeps its results by location, and never asked.

**Fix.** Each call's sum over the nodes now says whether any node's modes have changed. If so, all drop their results and compute. The modes are also part of a repeated call's name. A solver that alternates between modes on one stream gets no hits.

**Test.** `test_a_split_operator_keeps_the_modes_apart`.
