---
summary: Damage in an offloaded array that is never saved got into confirmed saves
status: fixed
release: 0.7.0
---

# Damage in an offloaded array that is never saved got into confirmed saves

**Found by** an independent retest of the mends to `open_state`, which a model ran. A program read its `save="never"` weights outside `bands`, as it may. One bit flipped on the scratch disk. All later saves were confirmed, and the relaunch gave 2 for 6.

**Cause.** A save verified only the arrays that it held.

**Fix.** It reads all other offloaded arrays through first. Verifying only the pages that are mapped would be cheaper, but the kernel may have dropped one since the program read it.

**Cost.** One read of those arrays for each save.

**Test.** `test_damaged_scratch_that_was_looked_at_gets_into_no_save`.
