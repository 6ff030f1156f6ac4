---
summary: A node dropped closed clients' results to make room for listings that it dropped too
status: fixed
release: 0.5.0
---
# Dropped listings made no room

- **Found by:** a review, run by a model.
- **How it showed:** When a node's memory shrank, it dropped the results of all three closed clients, though the newest fitted.
- **Cause:** The budget for arenas was what all lists of entries left, including those that were about to go.
- **Fix:** A closed client's list is charged together with its arena, and only if it is kept.
- **Test:** `test_listings_that_are_dropped_make_room_for_the_newest_results` in `tests/cache/test_homes.py`.
