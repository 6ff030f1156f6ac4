---
topic: Bugs
summary: A put could evict the result behind a near hit, whose repeat was then computed
---
# An evicted result changed a repeated call's answer

- **Found by:** a review, run by a model, of the manual, which had gained this as an exception.
- **Cause:** The entries behind an iteration's near hits were kept from being replaced, but not from being evicted.
- **Fix:** No put evicts them before `next_iteration`.
- **Cost:** A cache that is full of such entries refuses puts until then.
- **Still open:** Memory that a node takes back is freed at once, with any such entries in it. Waiting for the iteration's end would let the node exceed its limit.
- **Test:** `test_an_answer_is_not_evicted` in `tests/cache/test_repeated_calls.py`, whose half for a smaller share is expected to fail.
