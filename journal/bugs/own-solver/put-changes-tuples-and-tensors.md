---
summary: `lookup` returned a tuple as one promoted array, and a tensor as an array.
status: fixed
release: 0.3.0
---

# `lookup` returned a tuple as one promoted array, and a tensor as an array.

The independent test of clients, run by a model, found it: 2**60 + 1 came back rounded.

`put` converted its result before taking it apart. It now treats results as `wrap` does. Tuple inputs had the same fault, so two that differed could hit each other. `lookup_many(copy=False)` now copies tensors, which can't be read-only.

A second independent test found two more. A member of a tuple too faint for a key could change unseen, and now forces an exact match. A hit wrote to a tensor through NumPy, which missed a conjugate view and PyTorch's count of changes; PyTorch now writes it, and such a view is refused.

Tests: `test_a_lookup_returns_what_was_put` and the four after it.

**Cost.** Not timed by itself. [This release's fixes](../../decisions/code/what-each-release-cost.md) were timed together.
