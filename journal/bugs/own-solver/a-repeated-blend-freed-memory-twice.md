---
summary: Repeating a blend of a client's own result and a neighbour's freed the own one twice, which crashed solves and changed returned results
status: fixed
release: 0.5.0
---
# A repeated blend freed memory twice

- **Found by:** an independent test, run by a model, of [the fix for repeated calls](a-repeated-call-changed-its-answer.md). Two processes ran one descent, and 7 of 8 solves raised or changed an answer. No release had it.
- **Cause:** The copy that keeps a blend for its repeats was a clone of the blend's first entry. If that was the client's own, the clone had its extents and its place in the eviction order. It was read from the arena, failed its checksum, and was dropped, which freed the original's memory.
- **Fix:** The copy is a new entry without extents, and always counts as another client's. Then 0 of 8 solves failed. It costs nothing.
- **Test:** `test_a_blend_of_own_and_borrowed_results_can_be_repeated` in `tests/cache/test_repeated_calls.py`.
