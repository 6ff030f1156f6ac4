---
summary: How to see another machine's new files on NFS
status: stands
release: 0.1.0
---

# Seeing another machine's files on NFS

**Problem.** Ranks on two NFS clients did not meet. A client caches "no such file" until it notices
that the folder has changed, and asks about that only every 30 to 60 s. The registry, saved state,
the cluster's marker and staged volumes all looked up names that another machine makes later.

**Method.** `tests/cluster/nfs.py` boots user-mode Linux 6.1, exports a tmpfs and mounts it twice.
The figures are from there, on a busy machine, so the counts say more than the times.

## Look-ups

| Option | Result |
|---|---|
| Ask for `lookupcache=positive` or `noac` | Not built: users cannot change a centre's mounts |
| The reader opens the folder first | On NFS 3, a reader that polled still missed 1 of 100 posts; on 4.1, none |
| That, and the writer touches the folder until its change time moves | None of 100 missed. A post takes a median of 7 to 8 ms on NFS, and elsewhere costs one more `stat` |

The miss comes from two changes in one tick of the server's clock, which look like one. It lasts
until the folder changes again, so a rank could wait out its whole two minutes. We chose the third.

## Reserving 16 MiB on NFS 3

| Option | Calls to the server | Time |
|---|---|---|
| `posix_fallocate`, which the C library imitates | 4,097 | 0.45 s |
| Write zeros in 4 MiB blocks | 38 | 0.036 s |
| Check the free space and set the length | 2 | 0.003 s |

Packs take the last, since a failed write only fails one save. Offloaded arrays write zeros, once,
since the solve cannot go on without them.

## Surprises

- With NFS 4.1, two mounts on one machine read a replaced post's old content, 98 times in 100. The
  server takes them for one client, and does not recall a read delegation for that client's own
  rename. We first took this for a flaw of the rig, but between separate clients the recall is slow:
  100 posts and reads took 12.0 s. Opening for writing too left 34 stale reads and took 6.9 s. Touching
  the file after reading it gives the delegation back: no stale read, and 2.4 s.
- The one new folder that was not announced, a staged volume's, was missed once in a test under load.
- A finished job left its empty work folder behind: the deleted lock file lives on as `.nfsXXXX`
  while it is open. The folder is now removed after the lock is closed.
