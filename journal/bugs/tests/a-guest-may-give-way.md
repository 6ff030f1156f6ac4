---
summary: A test of eight jobs allowed no recovery, though a guest may give way
status: fixed
release: 0.7.0
---

# A test of eight jobs allowed no recovery, though a guest may give way

**Found by** an independent run of the tests, which a model made: `test_eight_jobs_of_mixed_sizes_all_finish_within_the_memory` failed 2 of 28 times.

**Cause.** The test was wrong. A small job that comes behind a large, waiting one runs as a guest, and is stopped once its room would let the large one start. The report lists that as a planned recovery, as the manual says.

**Fix.** The test allows only that: each recovery must be planned, and name one of these jobs that never stood behind the one that gave way. A failure, a change of nodes, or giving way to a later job still fails it. Its load and its limits are the same.
