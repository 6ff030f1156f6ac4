---
summary: A client's records of locations were outside `memory`
status: fixed
release: 0.3.0
---

# A client's records of locations were outside `memory`

**Found by** the independent test of the cache, run by a model.

**Showed as** growth of 153 MB with `memory=16 MB` and 6,000 locations. Now 14 MB.

**Cause.** Each followed location keeps about 23 KB of keys, and they were limited only by number.

**Fix.** Each beyond the first 64 is charged 32 KB, up to half of the capacity. Further ones bypass the cache, until an
old one has gone uncalled for some iterations. First in, first out would keep none through a long cycle.

**Cost.** With the default 1 GB a client follows about 16,000 locations, where it followed 32,768.

**Test.** `tests/cache/test_client_memory.py`: `test_no_more_locations_are_followed_than_fit_and_old_ones_give_way`.

## Many operators

A later independent test, run by a model, gave each of 1,024 slices its own operator: 63 MiB under `memory` = 8 MiB. The 64 free
locations were each operator's, and an operator itself was never charged.

They are now the client's, and each operator beyond its first 64 is charged 12 KB. When room is short, every operator gives up the
locations that have gone uncalled, so one that has fallen out of use starves no other. A location that is given up frees its results,
and the charge for its answers, which used to stay. `cached_linear_operator` declares its adjoint at the first use.

An operator that the caller asks for can't be refused. So more than one for each 12 KB of `memory` still exceed it by their own size,
and leave no room for results. One name with `location=` has no such limit.

**Test.** `test_many_operators_keep_within_the_clients_memory_together`, and the one after it.
