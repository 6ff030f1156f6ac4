---
summary: A solver that adds up several `linear`s for one chunk ended 1.7% off, since each judged its lives by its own norm
status: open
release: 0.7.0
---

# A sum of operators burst

**Found by** an independent review, which a model ran. Each of four subsets of the views had its own `linear`, and the sample [hid the strongest modes](hidden-modes-burst-under-lives.md).

**Cause.** The gain of the solver's loop is the norm of the sum.

**Fix.** A client counts the operators that one thread's solve gives the same input at the same location, and each one's norm counts so many times.

**Still open:** terms on other clients, at other locations or in split operators are not seen. The manual says to multiply `step` by their number.

**Cost.** One hash of a key in each lookup.

**Test.** `tests/cache/test_hidden_modes.py`.
