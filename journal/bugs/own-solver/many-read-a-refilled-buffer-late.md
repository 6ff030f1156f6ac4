---
summary: `many` gave every location the last chunk's values if a generator refilled one buffer
status: fixed
release: 0.7.0
---

# `many` read a refilled buffer late

**Found by** an independent test, which a model ran. Seven of eight results were wrong, even under a tolerance of 0.

**Cause.** It listed all inputs before it read any.

**Fix.** What is not a list, tuple or array has each item copied as it comes, unless nothing else refers to it. Answering one item at a time would spare the copy, but the tolerance is a share of the whole call's norm.

**Cost.** One copy of each such chunk.

**Test.** `tests/cache/test_invisible.py`.
