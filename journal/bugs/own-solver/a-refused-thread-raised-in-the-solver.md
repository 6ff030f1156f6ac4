---
summary: A client that could start no thread raised `RuntimeError` in the user's solver
status: fixed
release: 0.3.0
---

# A client that could start no thread raised `RuntimeError` in the user's solver

The independent test of the cache's fixes, run by a model, suspected it from reading: Python 3.12 starts no thread while it exits, and `close` starts one if a `copy=False` result is kept. A limit on threads does the same to `connect`, `put` and `lookup`.

Eight places started threads for chores. All now go through `cache/local/threads.py`, do without the chore, and try again when it is next due. A client that couldn't start its first threads reuses only its own results. It costs nothing.

Test: `tests/cache/test_no_threads.py`.
