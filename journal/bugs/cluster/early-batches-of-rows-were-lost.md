---
summary: Rows that reached an owner before it had opened its exchange could be lost, and the team then stood still
status: fixed
release: 0.4.0
---

# Rows that reached an owner before it had opened its exchange could be lost

**Found by** `benchmarks/exchange_scale.py`, whose 256 workers on three cores hung with every socket empty.

**Cause.** Until a kind of message has a handler, a lane kept one message for each peer and tag. All batches of a trip's rows
can have the same tag. So a worker that was starved or paused just before it opened its exchange kept only the first.
No wrong volume could result: the owner waited for the missing rows until the epoch was given up.

**Fix.** The lane keeps them all, in order.

**Test.** `test_a_late_handler_gets_every_message_even_of_the_same_tag` in `tests/team/test_mesh.py`.
