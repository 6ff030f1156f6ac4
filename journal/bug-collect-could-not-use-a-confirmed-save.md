---
topic: Bugs
summary: Collecting never starts a job again, finds saves that the record lacks, and a warm start's first save holds its state
---

# `jobs collect` could not use a confirmed save

- **Found by:** an independent test of 0.4.0, which a model ran.
- **How it showed:** With two holders a minute late, the save was set aside, and `collect` then refused the job for good. A warm start whose only save was iteration 0
  failed for want of its initial volume.
- **Cause:** The workers took `collect` for a command that has the scan, and it looked only at the record's last save. A save of iteration 0 holds only the data term.
- **Fix:** A command's orders say whether it has the scan. Without it the job waits, or on a private cluster stops. `collect` has the record catch up with the disks
  first. A warm start's first save is all of iteration 1.
- **Cost:** That save is as large as any other.
- **What remains:** A warm start whose step proves too long begins again from its initial volume, which no save holds. Under `collect` it then stops and keeps its state.
  So does one that 0.4.0 left at iteration 0.
- **Tests:** `test_the_last_resort`, and two in `tests/recon/test_collecting.py`.
