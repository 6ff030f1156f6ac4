---
summary: nearhit.solve with an automatic weight took three times its memory on a tall, narrow scan
status: fixed
release: 0.7.0
---
# The search for a weight had no budget

**Found** by an independent test, which a model ran. On 600 rows of 120 columns, `solve(tv_weight="auto", memory="250M")` took 791 MiB.

**Cause.** So narrow a scan can't be binned, and its five trial weights were solved in memory without a limit.

**Fix.** They get their store as the solve itself does, so they are offloaded or refused. That alone left 294 MiB, because the five volumes stayed mapped while they were projected. Taking one at a time left 156.

**Cost.** Under a small `memory`, the search needs `work_dir`.

**Test.** `test_the_search_for_a_weight_keeps_to_the_memory_too`.
