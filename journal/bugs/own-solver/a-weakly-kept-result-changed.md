---
summary: A result changed afterwards if the wrapped function had kept a weak reference to it.
status: fixed
release: 0.3.0
---

# A result changed afterwards if the wrapped function had kept a weak reference to it.

**Found by** a review by a model. A function that takes its output from a `WeakValueDictionary` overwrote the result that the caller still held. Stored entries are copies, and were not harmed.

**Cause.** A result is copied unless reference counts show that only the caller can reach it. They leave out weak references.

**Fix.** Those are counted too: of an array and its base, and of a tensor and its storage. Kept arrays, views, bases, buffers and tuples were already copied.

**Cost.** One copy of such a result.

**Test.** `tests/cache/test_kept_results.py`.
