---
summary: Each epoch writes a volume of its own
status: stands
release: 0.2.0
---

# Keeping an old epoch away from the output, and ending without the registry

## The problem

All epochs wrote into one staged file, which was then renamed. A worker that was stopped just before
a `pwrite` still had its descriptor when it woke, and wrote its old rows into the finished volume
after the command had exited with 0. Saves were fenced, because a server checks their epoch. A file
system checks nothing.

| Option (by reasoning; none was timed) | Verdict |
|---|---|
| Look at the mesh or the ledger before each write | The node can hang between the look and the write |
| Leases, with a wait for them to run out | The same gap, and every recovery waits |
| Send all rows through the command | Gives up the shared file system, and a paused command is the same fault |
| Copy the volume when it is published, if there was a recovery | Doubles the disk and the time |
| **A volume for each epoch** | Chosen. It costs nothing, since a new epoch wrote every row again anyway |

## The design

The command makes `.NAME.DIGEST.partial/RUN/`, and the leader of an epoch makes `EPOCH/volume` in it.

- **Writes.** An old descriptor points to a file that has been truncated and deleted. Truncating
  gives its room back while the hung process still holds it.
- **New files.** No worker makes a folder with its parents, so once `RUN` is gone nothing comes back.
  The Zarr writer did use `parents=True`, and would have revived a deleted draft.
- **Publishing.** An epoch makes its folder, and then moves earlier epochs' volumes away. One that
  publishes first looks for later folders, and then renames its volume. Either it sees the later
  folder, or the two renames compete for one name and only one succeeds. It is the volume that is
  moved, not its folder, since an NFS client can go on using a renamed folder by its handle.
- **Once only.** The volume stores its run's id. An epoch that finds it there writes nothing. I first
  wanted to infer this from a draft that lacks its volume, but a half-deleted draft looks the same.

`tests/scans/test_volumes.py` runs a whole second epoch inside each `mkdir`, `pwrite`, `fdatasync`
and `rename` of the first, in all three formats.

Keeping the rows that an earlier epoch has sent would shorten a recovery during the write, by at most
the write's own time. It was not built: it needs two epochs to share a file again.

## Parts on the nodes

Another team cuts the rows elsewhere, so old parts lay beside the new ones, also on nodes that had
left. Deleting whatever the report doesn't list would destroy the parts of a node that has been
renamed. So a worker first leaves a note of its run, epoch and file names, and the node's agent
compares notes with the ledger. A job that the ledger has forgotten keeps its parts. The notes lie
outside `volumes/`, which holds only what the user takes.

## Without the registry

The end of a job called the registry for the latest specification, the misfit's pixels, the
command's address (at every request), progress, the report and the status. Any failure ended the
epoch and lost the solve.

Retrying each call would have kept the solve, but the user would wait as long as the outage. Instead
the leader notes the specification and the addresses whenever the orders change, writes and publishes
without the registry, and hands the report to the commands. It then retries the status for as long as
its team lives. Parts on the nodes are the exception: they count only once their epoch is recorded as
the last, or a later epoch would delete files that the user had been given.

## Several commands

The orders held one address, the latest command's. They now hold the last eight. A request names its
draft in full, so any command can serve it, and a command that finds itself missing adds itself. If
two commands served one node's rows, it sends them again, since the first one's machine may have lost
power before syncing. Having a command take over when the listed one is dead would have been less
code, but needs the registry just when it may be down.

## A command that is stuck

A thread in a stalled file system can't be interrupted, and Python waits for it at exit. Moving file
calls to helper threads would miss the private cluster's registry, which by default lies on the same
disk. So one more thread ends the process, 5 s after the usual limit or after a signal. The kernel
leaves a signal pending for a main thread in such a wait, and so that thread blocks and unblocks the
signals to be given them. `nearhit.reconstruct` can't end its caller's process, and returns when the
disk does. A wait that not even SIGKILL ends, as on a frozen file system, holds any process.

## What an output may replace

Names say nothing, as the fault is a mistyped name. `nearhit/outputs.py` tells each kind from marks
that every release has written, so earlier outputs can still be replaced. Its weakest test is for
pictures: any PNG that Matplotlib drew.
