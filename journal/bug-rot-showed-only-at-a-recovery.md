---
topic: Bugs
summary: Damage at rest showed only at a recovery, so one rotten copy and one crash lost a save
---

# Damage at rest showed only at a recovery, so one rotten copy and one crash lost a save

**Found by** the independent review of the journal and the manual, run by a model. The data term is written once, so its copies had the whole job to rot in.

**Cause.** Commits and guards took a disk's word for the packs that it listed.

**Fix.** A commit reads both copies of what it carries over. The leader, or for a job without one the first holder, also reads every copy through for a
fiftieth of the time. Both look without the commit's lock, and take it only to mend. A copy counts as damaged only if its disk still lists it afterwards,
since a later save may have replaced it meanwhile. The reading has its own thread, or it would delay restoring a lost holder's copies by minutes.

**Still open.** Rot and the loss of the other holder between two readings are two faults, which two copies can't bear. The last test keeps that case.

**Cost.** Each commit reads 8 bytes a voxel in the background, beside the 14 to 28 that the save writes.

**Test.** `tests/state/test_rot.py`.
