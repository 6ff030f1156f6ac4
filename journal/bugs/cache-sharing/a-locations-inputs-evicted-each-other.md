---
summary: With three inputs at each location and room for 69% of the results, only 10% of the calls hit
status: fixed
release: 0.7.0
---

# A location's inputs evicted each other

**Found by** an independent test, which a model ran. Each iteration swept over the chunks once for each of three fields.

**Cause.** Up to four entries of a location counted as one site, so each faded as soon as another was used.

**Fix.** An input that is over half its norm from all of the location's entries gets a site of its own. When it first comes, it makes the others fade until their next hit, since it may be their successor. When it comes again, it does not.
The case now has 69% of hits from its fourth iteration on. Never making the others fade gave that from the second, but left an outdated entry in the way of its successor.

**Cost.** Where a location's input keeps jumping to an unrelated one, hits fell from 88% to 77% of the best possible among 100 locations, and from 81% or more to 70% among 500. The other traces, and inputs that drift, are unchanged.

**Test.** `tests/cache/test_eviction.py`.
