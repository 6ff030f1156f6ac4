---
summary: A job that widened its state took 20% more than `--memory`
status: fixed
release: 0.3.0
---

# A job that widened its state took 20% more than `--memory`

**Found by** the independent test of the core, run by a model: 1,155 MiB of 965, from iteration 10 on.

**Cause.** The wide budget spends the whole limit again, but four things stayed as the narrow one had
placed them: the memory for staging saves, the data term, the kernels, and the narrow state with its
entries. The generator that touches memory ahead held the last of those until the epoch ended.

**Fix.** Widening waits for a running save, and frees or moves all four. The same job takes 766 MiB.
Resizing the staging memory alone changed nothing, as that generator held it too.

**Test.** `tests/recon/test_widening_memory.py`.

**Cost.** Not timed by itself. [This release's fixes](../../decisions/code/what-each-release-cost.md) were timed together.
