---
summary: Some tests passed only if they won a race
status: fixed
release: 0.3.0
---

# Some tests passed only if they won a race

**Found by** CI, which failed once after many green runs, and then by a review by a model.

**How it showed.** `test_late_answers_are_added_to_every_band_once` wants five late answers, and got three. It trusted
a sleep of 10 ms to make a node's answers late.

**Cause and fix.** The tests were at fault, not the product. Each keeps its assertions, limits, seeds and cases.

| The race | Now |
|---|---|
| A sleep or a timer makes answers late | `tests/recon/late_answers.py` holds one node's answers where they arrive. A wait gets only those that its own condition needs. The count is about 90, and the test fails if overdue answers are dropped |
| A job of 300 to 1,500 iterations must still run when the test interrupts it. An iteration takes 2 ms, and progress comes every 0.2 s | `tests/recon/gate.py` holds the leader in a later iteration until the test has acted. These tests pass when made to act 8 s late |
| A second command comes before or after the end of the job, by chance | Both are cases of the test |
| etcd's ports stay free until it listens, and while it restarts | The test keeps them bound, so the kernel picks them for nobody else |
| The MPI examples get hits within 5 ms and under the cost rule. `mpi_ranks.py` got 7 remote hits, and none on a crowded core | Unchanged. We tried them without the deadline and the cost rule, but an independent check, by a model, planted a bug that they then missed |
| A mesh gives up on a peer by the `awake` clock, while the test times the silence by the ordinary one | Both use `awake` |
| A signalled process has stopped, a call has been dialled, a failure has been noted | The test waits for that |

**Cost.** None for users.
