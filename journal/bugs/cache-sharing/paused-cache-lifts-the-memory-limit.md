---
summary: While a cache process was paused, each new client took all of `--cache-memory`
status: fixed
release: 0.3.0
---

# While a cache process was paused, each new client took all of `--cache-memory`

**Found by** the independent test of the cache, run by a model.

**Showed as** six ranks holding 768 MB under a limit of 128. They now hold 48.

**Cause.** A client's quota began at all that it wanted.

**Fix.** It begins at a sixteenth of the node's memory. So that a slow answer doesn't cost a healthy start its puts, `connect`
waits up to 1 s for the first quota. Clients without a node keep their own limit.

More than 16 such clients still exceeded the limit together. So each now needs one of 16 seats, which are names in the abstract socket
namespace: the kernel counts them, and frees one however its holder ends. A client without a seat stores nothing until its node
answers or is declared down. Clients that were counted before the pause keep their quotas, since nobody can tell them otherwise.
That let a full node hold twice its limit, so they now hold the seats that their quotas cover.

**Cost.** `connect` takes 1 s while the node's cache process is paused.

**Test.** `tests/cache/test_homes.py`: `test_clients_of_a_paused_cache_process_take_little` and
`test_any_number_of_clients_of_a_paused_cache_process_keep_its_limit`.
