---
summary: Copies span half the ring and all racks, also after nodes join or are left out, and surplus ones go
status: fixed
release: 0.5.0
---

# Copies were closer than promised

- **Found by:** an independent test of 0.4.0, which a model ran.
- **How it showed:** After four hosts joined four, three neighbours held both copies of the data term. Once a rack's only node was dropped as slow, every save lay in the
  other rack. A rolling restart left three or four copies of the data term.
- **Cause:** Copies that existed passed at a quarter of the ring, and the fault tests lost only a quarter. Racks were counted without avoided nodes. Reading the code
  showed a third way: one full disk ended the try for its whole rack, and it was the same disk each time. No copy of the last save is ever deleted, and every save carries
  the data term over.
- **Fix:** The test is the promised N/2 − 1. Distance outranks avoiding a slow node. A refusal leads to the rack's next disk, and only a silence ends the try. If the data
  term has more copies than it needs, the next save writes it anew, once for each set of disks and only if all have the room.
- **Cost:** A slow node that is alone in its rack slows the saves. After nodes have changed, one save may include the data term.
- **Rejected:** Deleting surplus copies: an order that came late could remove one that the save had come to rely on.
- **Tests:** Three in `tests/state/test_placement.py`, `test_nodes_that_return_leave_no_third_copies`, and `lose_row`, which now loses N/2 − 1.
