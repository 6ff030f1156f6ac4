---
summary: Where only identical inputs hit, a client's own near entry kept it from finding another node's identical one
status: fixed
release: 0.5.0
---

# A near result hid an identical one

- **Found by:** an independent test, which a model ran.
- **How it showed:** A reader had put `x`, and a writer on another node flushed an input 1% away. The reader's `lookup` of that input never hit, though a new client's did.
- **Cause:** Other nodes are asked only if nothing here is within the tolerance. An undeclared operator then refused the near entry.
- **Fix:** In a cluster, such a lookup searches again for the very key, as one in a solve already did.
- **Cost:** That miss now takes a round trip, like any other.
- **Still open:** Inputs of double precision that differ by under about 1e-9 have one key, so the second search finds the own entry again. It costs a hit. A search that skips own entries was not built.
- **Test:** `test_an_own_near_result_does_not_hide_an_identical_one`, whose last case is expected to fail.
