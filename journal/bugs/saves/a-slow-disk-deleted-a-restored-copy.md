---
summary: A disk deletes only the packs that a commit names, so a slow one spares copies that were restored meanwhile
status: fixed
release: 0.4.0
---

# A slow disk deleted a restored copy

**Problem.** Since commits tell each disk only of its own packs, the message names what may go. The disk turned that into a list of what to keep,
from what it held at that moment, then synced the receipt, listed its packs again, and deleted the old ones that were not on the list.
If the sync stalled, the leader gave up on the call and could later restore a copy of the data term there. That pack is old and was not on the list,
so it was deleted, and the save had one copy until the next commit or scrub. It was found by reading the change, and never released.

**Options.** Listing once inside the store would close the gap too, but the result would still depend on when the disk looks.
Instead the store asks of each pack whether it is needed, and for the service every pack is needed that the commit has not named.

**Test.** `test_a_slow_collection_spares_a_copy_that_was_restored_meanwhile` fails without the change.
