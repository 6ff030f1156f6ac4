---
summary: Two overlapping calls of `solve` left the program's BLAS with one thread
status: fixed
release: 0.4.0
---
# Overlapping solves left BLAS with one thread

**Symptom.** After `nearhit.solve` had run in two threads, NumPy's matrix products used one core for the rest of the program.

**Cause.** Each call set the process's limit to one, and put back what it had found. The second found the first's one, and ended last.

**Fix.** `arrays/blas.py` counts the calls. The first sets the limit and the last lifts it. Counting alone failed: threadpoolctl 3.8 ignores any thread but the one that set the limit,
so a thread of its own does both. The first test hid that, by setting a limit itself.

**Test.** `test_overlapping_solves_give_blas_its_threads_back` in `tests/arrays/test_solve.py`.
