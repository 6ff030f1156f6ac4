---
summary: Forgetting an ended job deleted the record of its next run
status: fixed
release: 0.7.0
---

# Forgetting an ended job deleted the record of its next run

**Found by** an independent test of the clients, which a model ran. One program's `finish()` forgot the oldest ended job just as that name was launched again, and the new launch died. Its save stayed.

**Cause.** The record was checked before the disks were told to delete, which a silent link stretches to 2 s.

**Fix.** It is checked again afterwards. The registry has no conditional deletion, so a few of its calls still lie between the check and the deletion. A launch that falls there stops, and the next finds its save by the receipts.

**Test.** `test_a_job_that_begins_again_while_it_is_being_forgotten_stays`.
