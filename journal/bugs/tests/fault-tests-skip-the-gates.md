---
summary: The fault tests ran only unchecked lookups, and the cost rule's tests had been eased.
status: fixed
release: 0.3.0
---

# The fault tests ran only unchecked lookups, and the cost rule's tests had been eased.

An independent review of the tests' history, by a model, found both.

The fault tests' clients now also make gated lookups with the cost rule on, with and without a declaration. Each hit is held to the true result and to the deadline. In `tests/promises`, solves take turns at each declaration, through `wrap` and `lookup`, and all clients but one use the cost rule.

The earlier limits on probing are back. One needed a fix: a trial ran its four calls however far it overdrew the budget, and cost a short solve 2.5% against 2.1%. It now ends at an overdraft of half a round's work, if nothing has hit yet. Without that last condition, clients that warm up in turn lost 4.9% instead of 3.0%.

Three earlier cases still fail, and are kept as expected failures. One takes 1.03003 against 1.03. In two, a single location whose cache calls cost 15 to 20% never finds its hits, since the budget pays for too few trials.

Tests: `tests/cache/test_stepping_aside.py`, `test_a_gated_hit_must_be_right_and_on_time`.
