---
summary: Without the patched bytecode, a wait for another thread as a lookup was entered went uncounted
status: fixed
release: 0.5.0
---
# Hits were late again beside a busy thread

- **Found by:** an independent test, run by a model, of [the fix for `torch.compile`](a-compiled-step-could-not-call-the-cache.md). No release had it.
- **Cause:** Python may switch threads before a function's first line, which is where the clock was read.
- **Fix:** The clock is read while the arguments are bound (`cache/entering.py`). Python looks a keyword's default up in `__kwdefaults__`, and that key's `==` notes the time with built-in callables alone. No bytecode is changed.
- **What failed:** A C function around the lookup that takes both looks itself. Python switches threads just after a native call returns, so the wait only moves to the other end.

| Beside a thread that always wants the interpreter | Hits after 5 ms |
|---|---|
| Before | 14 of 364,261 |
| With the C function | 16 of 474,640 |
| With the fix | 0 of 604,334 |

- **Cost:** 0.3 µs a call. It relies on CPython looking the default up at each call, which the language doesn't promise. On 3.11, 3.12, 3.13 and 3.14 the time was noted before a pending signal ran in 5,000 of 5,000 calls. Where it is not noted, the first line's reading counts.
- **Why it stays:** plain code can read the clock only in its first line, which is the first row of the table.
- **Test:** `test_a_lookup_that_loses_the_interpreter_as_it_is_entered_is_a_miss` in `tests/cache/test_deadline.py`, as in 0.4.0.
