---
summary: A cache process grew by 260 MB under a limit of 64 with 12,000 scopes
status: fixed
release: 0.3.0
---

# A cache process grew by 260 MB under a limit of 64 with 12,000 scopes

**Found by** the independent test of the cache, run by a model.

**Showed as** growth with the number of scopes of a `per_location=False` operator.

**Cause.** Each scope's table made 251 empty dictionaries, and was not counted.

**Fix.** They are made when first used, and a table is charged 2 KB.

**Cost.** None measured.

**Test.** `tests/cache/test_homes.py`: `test_a_shard_counts_the_tables_of_partitioned_scopes`.
