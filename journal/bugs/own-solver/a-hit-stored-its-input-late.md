---
summary: A life's last hit on 12 MB took up to 8.7 ms
status: fixed
release: 0.7.0
---

# A hit stored its input late

**Found by** an independent test, which a model ran. A third of the hits were late.

**Cause.** That hit stores its input for the next miss, and did so after the last look at the clock.

**Fix.** It stores it only if that took little enough the last time, and is a miss if it is late all the same. Waiting for notes to leave counts against the same 5 ms.

**Cost.** Such chunks need one more miss for each life: 45 hits in place of 67.

**Test.** `tests/cache/test_linear.py`.
