---
summary: The watch for stalled disks missed the transfers of offloaded state
status: fixed
release: 0.7.0
---

# A disk that stalled under offloaded state was not named

- **Found by:** an independent review, which a model ran.
- **How it showed:** A node's device stopped answering during an offloaded solve. The epoch ended as "the solver stopped advancing", and nothing named the disk.
- **Cause:** Both watches knew a wait for the disk by the thread's state `D`. In `io_getevents` it is `S`.
- **Fix:** `transfers.waits_for_disk` decides for both, and counts the sleep of a thread that is in a transfer.
- **Cost:** One entry in a set for each list of transfers.
- **Test:** `test_sleep_in_a_transfer_is_a_wait_for_the_disk`.
