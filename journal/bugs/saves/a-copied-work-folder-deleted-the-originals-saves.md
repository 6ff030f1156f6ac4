---
summary: Ending a job in a copy of its work folder deleted the original's saves on the local disks
status: fixed
release: 0.3.0
---

# Ending a job in a copy of its work folder deleted the original's saves on the local disks

**Found by** the second independent test of the operator's tools, run by a model.

**Cause.** The folders in `NEARHIT_DATA_DIR` were named after the cluster's secret, which a copy shares. The copy's nodes swept them by the copy's record.

**Fix.** A machine notes the inode of the work folder's marker. A folder with another gets local folders of its own, which start with
hard links to the saves that are there. So both can resume, and neither deletes for the other. A path would not do, since mounts differ.

**Still open.** A work folder that is moved to another file system counts as a copy, and leaves its last save on the local disks. The run names those folders.
We considered deleting them once the original's path holds no work folder. But an original that was renamed, or whose disk is not mounted, looks just the same,
and would lose its saves. `test_a_move_to_another_file_system_leaves_no_local_saves` is expected to fail.

**Test.** `test_a_copy_of_the_work_folder_leaves_the_originals_saves_alone` in `tests/recon/recovery/test_stop_signal.py`.

**Cost.** Not timed by itself. [This release's fixes](../../decisions/code/what-each-release-cost.md) were timed together.
