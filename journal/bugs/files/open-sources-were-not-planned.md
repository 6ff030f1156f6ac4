---
summary: The plan left out the open files of a virtual dataset
status: fixed
release: 0.7.0
---

# A scan in many files doubled a node's memory

- **Found by:** an independent test, which a model ran.
- **How it showed:** With a file for each of 1,800 frames, the plan said 348 MiB, and two nodes took about 680 each.
- **Cause:** HDF5 keeps every source that it has read open, at about 0.6 MiB.
- **Fix:** A stack declares 640 KiB for each of its files, once they come to more than a batch of frames. The plan, the queue and the budget count that.
- **Not built:** HDF5 closes the sources only with the last handle on the virtual dataset, and the readers share those handles. So the memory is counted, and not saved.
- **Cost:** Such a scan's least memory rises, by 1.1 GiB for 1,800 files, since any node may come to read them all. A stored job under a lower limit is refused when its command is run again, and keeps its save. Of projections, flats and darks, only the stack that takes most is counted.
- **Test:** `test_the_sources_that_a_virtual_scan_keeps_open_are_declared`.
