---
summary: A lookup that no put followed kept its input alive, beyond the client's memory
status: fixed
release: 0.5.0
---
# Missed lookups kept their inputs

- **Found by:** an independent test, run by a model: 300 MiB of inputs under `memory="32M"`.
- **Cause:** A miss waited for its `put` with its arrays, until the iteration ended.
- **Fix:** It keeps only its key and digest. The `put` brings the input again, so this costs nothing.
- **Test:** `test_a_miss_keeps_no_input_alive_while_it_awaits_its_put` in `tests/cache/test_repeated_calls.py`.
