---
summary: Collecting never starts a job again, finds saves that the record lacks, and a warm start's saves hold its initial volume
status: fixed
release: 0.5.0
---

# `jobs collect` could not use a confirmed save

- **Found by:** an independent test of 0.4.0, which a model ran.
- **How it showed:** With two holders a minute late, the save was set aside, and `collect` then refused the job for good. A warm start whose only save was iteration 0
  failed for want of its initial volume.
- **Cause:** The workers took `collect` for a command that has the scan, and it looked only at the record's last save. A save of iteration 0 holds only the data term.
- **Fix:** A command's orders say whether it has the scan. Without it the job waits, or on a private cluster stops. `collect` has the record catch up with the disks
  first. A warm start's volume, on the solver's grid, is saved with the data term.
- **A first fix** made the first save all of iteration 1. But a solve whose step proves too long begins again from the initial volume, and then stopped under `collect`.
- **Cost:** 4 bytes a voxel in each copy, written once. Each node also keeps its rows, to write them anew if copies are lost: in memory if that is ample and has no limit, and else on its disk. `plan --initial` counts the disk.
- **What remains:** A save of an earlier release lacks that volume, and needs the file at iteration 0 or to begin again.
- **Tests:** `test_the_last_resort`, and two in `tests/recon/command/test_collecting.py`.
