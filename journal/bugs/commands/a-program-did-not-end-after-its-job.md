---
summary: A program that called `reconstruct` once did not end after its volume was written
status: fixed
release: 0.3.0
---

# A program once did not end after its job had finished

- **Found by:** seed 181 of the independent check of the promises, which a model wrote, once, on an overloaded machine. **Not explained.**
- **How it showed:** `reconstruct` had written the volume and the report, and marked them as collected. The program was still there 60 s later. No stack was taken.
- **A guess:** The call returned while its own thread was still ending. The interpreter's exit can stop such a thread while it holds a lock.
- **Change:** `reconstruct` waits for that thread. We did not reproduce the hang, so we don't know that this mends it.
- **Test:** `test_a_finished_errand_is_waited_for` shows only the wait. Seed 181 stays as it was.

**A crash that may be related.** In seed 236 of the fault campaign, once, the command wrote its volume and its summary, and then died of a segmentation fault in libhdf5.
So both faults came at the interpreter's exit, as did [an earlier one](a-virtual-scan-crashed-the-commands-exit.md). Its cause was not traced, no fix was tried, and no test shows it.
