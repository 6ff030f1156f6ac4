---
summary: A call that was repeated within an iteration could get another answer, in six ways
status: fixed
release: 0.5.0
---
# A repeated call changed its answer

**Found by** two independent tests, run by a model (the first two rows), and by reading the code around them. The late repeat was a known issue. The answers were up to 10% apart.

| Cause | Fix |
|---|---|
| An `"unchecked"` `lookup` or `lookup_many` remembered nothing, and took whichever entry had become nearest | It remembers each input's entry until the iteration ends. Only a `put` for that very input overrules it |
| An answer pointed into another client's memory, which that client reused | The reader keeps a copy of such a near hit, within its `memory` |
| With `per_location=False`, one location freed the entry that another had been answered with | The store holds such entries for all locations (`cache/local/repeatable.py`) |
| A call bypassed the cache, and its repeat began a trial and got a near hit | A trial begins only with a location's first call in an iteration |
| An exact answer that was due for an audit had been replaced, so the gates took a near entry | It is computed again |
| A late repeat was computed exactly | It still counts as a miss and calls the function, but `wrap` returns the first answer |

Returning that answer without calling the function would be a hit after 5 ms, so it was not done. A late `lookup` can only return `None`, and its caller then computes.

**Cost.** A near hit on another client's result takes one more copy and checksum, and its size in memory until the iteration ends.

**Tests.** `tests/cache/test_repeated_calls.py`, and `test_a_repeated_call_that_is_late_gets_the_same_answer`, which was an expected failure.
