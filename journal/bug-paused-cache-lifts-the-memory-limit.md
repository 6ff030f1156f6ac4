# While a cache process was paused, each new client took all of `--cache-memory`

**Found by** the independent test of the cache, run by a model.

**Showed as** six ranks holding 768 MB under a limit of 128. They now hold 48.

**Cause.** A client's quota began at all that it wanted.

**Fix.** It begins at a sixteenth of the node's memory. So that a slow answer doesn't cost a healthy start its puts, `connect`
waits up to 1 s for the first quota. Clients without a node keep their own limit. More than 16 new clients of a paused process can
still exceed the limit together.

**Cost.** `connect` takes 1 s while the node's cache process is paused.

**Test.** `tests/cache/test_homes.py`: `test_clients_of_a_paused_cache_process_take_little`.
