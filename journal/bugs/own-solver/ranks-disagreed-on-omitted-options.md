---
summary: A split operator crashed in mid-solve if one rank gave `spread=` and another did not
status: fixed
release: 0.7.0
---

# Ranks disagreed on omitted options

**Found by** an independent test, which a model ran. MPI reported a truncated message.

**Cause.** The ranks agreed on the value, but not on whether it was given. Nor did they agree on `cost_rule` or `iterations`, or under `solver=` on the tolerance.

**Fix.** The strictest counts, and ranks that differ in `iterations`, `solver` or `blend` are all refused.

**Cost.** One more sum when it is set up.

**Test.** `tests/cache/test_split_wrap.py`.
