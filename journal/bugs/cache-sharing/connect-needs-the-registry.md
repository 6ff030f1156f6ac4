---
summary: `connect` stalled for ten seconds and raised while the registry was down
status: fixed
release: 0.3.0
---

# `connect` stalled for ten seconds and raised while the registry was down

**Found by** the independent test of the cache, run by a model.

**Showed as** `RegistryUnavailable` after 10.9 s, with every cache node healthy.

**Cause.** The roster was read on the caller's thread, with the registry's own timeout.

**Fix.** `Membership` reads it in a thread. `connect` waits 2 s, warns, and starts alone; the client takes its members and its
node when they appear. A client's reports to its node no longer queue behind a hanging registry either.

**Cost.** A misspelt `node=` is not refused while the registry is down.

**Test.** `tests/cache/test_homes.py`: `test_a_client_starts_without_the_registry_and_shares_once_that_is_back`.
