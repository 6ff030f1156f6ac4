---
summary: A killed client's cheap results were lost, however old they were
status: fixed
release: 0.3.0
---

# A killed client's cheap results were lost, however old they were

**Found by** the independent test of the cache, run by a model.

**Showed as** 0 of 40 results found by a successor, 3 s after they were stored.

**Cause.** Publishing was paid for only by the compute time of new entries, so the last ones were never sent; and small results
were not listed with the node.

**Fix.** Time in which nothing is put earns the same 0.75% while entries wait. Small results that are still unpublished are listed
with the node. Having the node publish was rejected: it knows neither the members nor the ring.

**Cost.** Up to 0.75% of a client's time goes on a backlog that used to stay unsent. Other nodes get a large backlog only at that
pace.

**Test.** `tests/cache/test_homes.py`: `test_results_too_cheap_to_pay_for_publishing_are_listed_and_sent_in_the_end`.
