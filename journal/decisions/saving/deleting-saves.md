---
summary: A finished job's large packs lose their names at once, and another process waits for the disk to free them
status: stands
release: 0.6.0
---

# Deleting saves

## The problem

A model's study of the 1024²×256 job found 2.0 s between its report and its exit, and 0.1 s in a job without saves. Unlinking a file waits for the disk to free its blocks, which took 0.2 s for each GB, and no core.

## Options

| Option | Verdict |
|---|---|
| Delete beside the writing | No: the save is needed until the volume is durable |
| Rename the folder, and delete it in a thread | A private cluster has no process left to do it, and a crash would leave the folder |
| **Keep the files open in a small process while they are unlinked** | The names go at once, and whoever closes a file last frees it |

Seconds from the report to the exit, for 4 GB of saves on two nodes of one machine, in turn:

| | |
|---|---|
| Before | 0.94, 0.83, 0.93 |
| The process ends right after the unlinking | 0.77 to 0.97, at idle priority on a busy machine, against 0.70 to 0.98 |
| **It ends after 2 s, or with the command** | 0.19, 0.17, 0.10 |

The second row surprised us. Deleting took 0.01 s there, so our reading is that the command's last changes to the registry queued behind the freeing.
The command holds the files as well as the agents do, since a private cluster's launcher waits for everything that its agents began.

The room comes back up to 2 s later. So this is done only on a disk with four times as much free, where the next job won't miss it.
On NFS an open file keeps its folder, which is noticed, and then they are deleted as before.
