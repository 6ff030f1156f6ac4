---
summary: A child that was forked during another thread's first `normal` or `solve` hung for ever
status: fixed
release: 0.5.0
---

# A child that was forked beside a working thread hung

- **Found by:** an independent test of the array interface, run by a model.
- **How it showed:** 27 of 40 children hung in `Projector.normal`, even of a new projector, and 11 of 40 in `solve`.
- **Cause:** They inherited locks that the other thread held: that of the limit on BLAS threads, and those of `functools.cached_property`, which on Python 3.11 has one for all instances.
- **Fix:** The operators' cached properties get new locks in a child (`once.py`), and a fork waits for the limit's lock.
- **Rejected:** A cached property without a lock, since every thread of a pool would then make the same kernel's tables at once.
- **Cost:** A child that is forked during a solve keeps one BLAS thread.
- **Not covered:** A fork during another thread's `import`, as in its first use of `nearhit.solve`, leaves that module locked, as with any Python module. Of 40 random forks, only that one hung.
- **Test:** `tests/arrays/test_forks.py`.
