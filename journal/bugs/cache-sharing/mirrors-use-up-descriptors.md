---
summary: Mirrors used up the descriptors of the solver and of the cache process
status: fixed
release: 0.3.0
---

# Mirrors used up the descriptors of the solver and of the cache process

**Found by** the independent test of clients, run by a model.

**Showed as** `Too many open files` from the solver's own `np.save` on 16 nodes, and a cache process that dropped every new
connection beside 24 busy clients, both under `ulimit -Sn 1024`.

**Cause.** Mirrors were limited by number, though each has a link to up to 16 shards; and the cache process kept its soft limit.

**Fix.** All mirrors in a process take at most an eighth of its descriptors. The cache process raises its soft limit, and sheds
subscriptions beyond a quarter of that.

**Cost.** Scopes beyond that are looked up by round trips.

**Test.** `tests/cache/test_homes.py`: `test_mirrors_take_few_descriptors_and_the_cache_process_may_take_all`.

## Departed clients

Under a hard limit of 64 descriptors, a cache process stopped serving after some 50 clients had come and gone. It keeps one for
each arena that was left behind, up to 128, for ten minutes. Those now take at most a quarter of its limit, and the oldest go first.
Clients that are running at once still need a few each.

**Test.** `test_departed_clients_leave_a_cache_process_descriptors_to_serve_with`.
