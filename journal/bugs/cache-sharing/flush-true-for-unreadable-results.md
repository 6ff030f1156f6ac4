---
summary: `flush()` was True for results that no other node could read
status: fixed
release: 0.3.0
---

# `flush()` was True for results that no other node could read

**Found by** the independent test of the cache, run by a model.

**Showed as** 20 results stored and flushed, and 0 found, when the client named a node on another machine, or connected before its
node was up.

**Cause.** The node answered a report from an arena that it could not open as it did any other, the home was chosen only once, and
`flush` looked only at the index.

**Fix.** `Quota` says whether the arena is served; if not, the client warns and `flush` is False once it has stored a result over
4 KB. A client without a node takes one when it appears, and publishes again under that name. Refusing such a `node=` was
rejected: those programs do get their own hits.

**Cost.** None measured.

**Test.** `tests/cache/test_homes.py`: the two `test_flush_is_false_…`.
