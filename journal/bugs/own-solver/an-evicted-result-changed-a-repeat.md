---
summary: A put could evict the result behind a near hit, whose repeat was then computed
status: fixed
release: 0.5.0
---
# An evicted result changed a repeated call's answer

- **Found by:** a review, run by a model, of the manual, which had gained this as an exception.
- **Cause:** The entries behind an iteration's near hits were kept from being replaced, but not from being evicted.
- **Fix:** No put evicts them before `next_iteration`.
- **Cost:** A cache that is full of such entries refuses puts until then.
- **Memory that a node takes back** was freed with any such entries in it. Waiting for the iteration's end would let the node exceed its limit. So their payloads now move out of the arena, and count among the client's records until then. The arena shrinks by as much more, and a read that is under way follows them. They are lost only if the records outgrow half of the smaller share.
- **Test:** `test_an_answer_is_not_evicted` in `tests/cache/test_repeated_calls.py`, and the test after it.
