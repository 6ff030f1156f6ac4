---
summary: A failed write of offloaded state went unseen for 5 s, and the job saved what it had lost
status: fixed
release: 0.3.0
---

# A failed write of offloaded state went unseen for 5 s, and the job saved what it had lost

**Found by** the independent test of the core, run by a model: volumes 12 to 22% wrong with exit status 0, from one bad block under XFS.

**Cause.** A thread heard of its writes only at its next release, and the loader's threads end first. The kernel marks a page clean when its write fails,
so the next eviction dropped it, and it came back with the disk's old content. A preview could swallow the error too.

**Fix.** The pager keeps the first failure itself. After it nothing is moved, and every `using` raises.

**Cost.** None.

**Test.** `test_the_failed_last_write_of_a_thread_stops_every_later_use` in `tests/state/test_offload_damage.py`.
