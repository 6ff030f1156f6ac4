# A client's records of locations were outside `memory`

**Found by** the independent test of the cache, run by a model.

**Showed as** growth of 153 MB with `memory=16 MB` and 6,000 locations. Now 14 MB.

**Cause.** Each followed location keeps about 23 KB of keys, and they were limited only by number.

**Fix.** Each beyond an operator's first 64 is charged 32 KB, up to half of the capacity. Further ones bypass the cache, until an
old one has gone uncalled for some iterations. First in, first out would keep none through a long cycle.

**Cost.** With the default 1 GB a client follows about 16,000 locations, where it followed 32,768.

**Test.** `tests/cache/test_client_memory.py`: `test_no_more_locations_are_followed_than_fit_and_old_ones_give_way`.
