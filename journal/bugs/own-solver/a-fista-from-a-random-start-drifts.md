---
summary: A true L1 FISTA from a random start can end several percent off (open)
status: replaced
release: 0.3.0
replaced: By [capping-the-results-error](../../decisions/reuse/capping-the-results-error.md)
---

# A true L1 FISTA from a random start can end several percent off (open)

**Found by** an independent test of the clients, run by a model. With noise of 10 to 100 times the sample's values as the start, 3 or 4 hits left solves 5% off, without an error. 0.2.0 is 4 to 18% off. With the cost rule off, 10 of 80 such solves pass 1%, the worst by 22%. Errors of 1e-7 alone move that one by 9%, and the cached solves are about as far from the truth as the exact ones.

**Cause.** Errors are capped at a share of the present input's norm. That is mostly the start's noise, which later goes, and these solves multiply any error by thousands.

**What failed.** We allowed no approximate result once the norm had fallen from its peak. At a half, 7 of the 80 still passed 1%. At nine tenths none did, but the mean of hits fell from 32 to 7, which turns reuse off for sound solves. We undid both, so there is no cost.

**Test.** `tests/cache/test_random_start.py`, an expected failure.
