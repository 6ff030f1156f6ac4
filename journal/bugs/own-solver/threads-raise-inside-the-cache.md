---
summary: Threads that shared an operator got `ZeroDivisionError` and `RuntimeError` from the cache.
status: fixed
release: 0.3.0
---

# Threads that shared an operator got `ZeroDivisionError` and `RuntimeError` from the cache.

The independent test of clients, run by a model, saw them in up to a third of short solves.

Two threads could both end a round, a location's entries were read while another thread changed them, and pending misses had no lock. Each is now done under a lock. Reading for more of the kind, we found a location's sequences read without it, and a step of zero taken from a path that another thread had moved on. Without a location, a put is now paired with its own thread's lookup.

Tests: `tests/cache/test_threads.py`.

**Cost.** Not timed by itself. [This release's fixes](../../decisions/code/what-each-release-cost.md) were timed together.
