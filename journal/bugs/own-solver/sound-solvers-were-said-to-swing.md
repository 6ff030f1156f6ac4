---
summary: A second FISTA, a large first guess or a heavy ball ended in the error for swinging, although on course
status: open
release: 0.7.0
---

# Sound solvers were said to swing

**Found by** an independent test, which a model ran. So did 27 of 800 heavy balls with a momentum of 0.9, and 108 with 0.99.

**Cause.** The path's length was added up beyond the end of the solve. And lives began while the solver still moved by a tenth of its norm in each step.

**Fix.** The verdict is closed when the path breaks off at the announced end, and [no life begins on so fast a path](../../decisions/own-solver/a-solve-is-not-its-job.md#false-errors). That leaves 0 and 6 of those 800.
A review then found heavy balls that were said to have restarted, at a swing's turning point. A restart now needs the path to have kept its pace until the call before. Asking for a jump of the bend did not separate them.

**Still open:** a solver that begins to ring or swing only after its hits gets the error whatever they did, as 2 of 1,434 FISTAs did. Only an exact solve could tell.

**Cost.** About three points of a FISTA's hits.

**Test.** `tests/cache/test_separate_solves.py`.
