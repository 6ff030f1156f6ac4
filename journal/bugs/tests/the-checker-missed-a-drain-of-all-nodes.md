---
summary: The fault tests never checked that a drain of all nodes saves its last iteration
status: fixed
release: 0.4.0
---
# The checker missed a drain of all nodes

**Symptom.** None in the product. A hand-made history in which such a drain lost an iteration passed the checker.

**Cause.** The checker asked whether the next epoch was planned. After a drain of all nodes that epoch has no team, so nobody records it.

**Fix.** It asks about the next epoch that a team joined.

**Test.** `test_a_drain_must_save_its_last_iteration` in `tests/faults/test_checker.py`.
