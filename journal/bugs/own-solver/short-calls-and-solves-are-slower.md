---
summary: Open. Calls of 0.05 ms or less, and solves under a second, take over 1.05 times as long through the cache
status: fixed
release: 0.5.0
---

# Short calls and solves are slower (open)

- **Found by:** [a check from outside](../../decisions/failures/checking-0.4.0-from-outside.md), which a model ran.
- **Cause:** A call that bypasses the cache still runs about 300 instructions. And each operator's trials may lose 20 ms, however short the solve.

## Calls

We built two lighter wrappers. One skips everything while no location is on trial, and keeps only the result's privacy. The other only passes the call on.
Processor time over that of the bare function, as medians of nine runs on a busy machine:

| The function takes | As shipped | Skipping everything | Only passing on |
|---|---|---|---|
| 0.2 ms | 1.028 | 1.007 | 1.001 |
| 0.05 ms | 1.079 | 1.018 | 1.004 |
| 0.01 ms | 1.31 | 1.074 | 1.019 |
| 0.002 ms | 1.89 | 1.21 | 1.06 |

So no wrapper keeps the limit for every call. The second would keep it down to about 0.015 ms, but it sees no repeated inputs, samples no planes, and gives the loss budget no times. It was not kept.

## Solves

Forty calls of 2 ms, as medians of seven runs:

| Trials may lose | Inputs that never hit | Inputs on a line |
|---|---|---|
| **20 ms** | 1.28 | 0.59 |
| Only their share of the solve | 1.08 | 1.07 |

Without the 20 ms the first trial alone still breaks the limit, and no hit is ever found. So they stay.
An independent test, by a model, gave each of 16 chunks an operator of its own. Their losses added up to 1.2 times a solve of 3 s.

**Tests.** Both of `tests/cache/test_tiny_calls.py` have a case that is expected to fail.
