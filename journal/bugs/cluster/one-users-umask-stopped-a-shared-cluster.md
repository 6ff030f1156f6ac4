---
summary: On a cluster that several accounts share, one user's umask stopped all jobs, and a closed folder failed one
status: fixed
release: 0.7.0
---

# On a cluster that several accounts share, one user's umask stopped all jobs, and a closed folder failed one

**Found by** an independent test with two ordinary accounts, which a model ran.

A command under a umask of 022 made folders in the registry that the nodes could not write. Its job hung at "starting", and so did every later one. Now, in a registry that its group can write, each new folder and file gets the group's rights.

A scan in a folder that the nodes' account may not enter failed the job with a bare `PermissionError`, since `Path.exists` raises there. It is now an ordinary error of opening a scan, so the nodes ask the command for the frames.

**Test.** `tests/cluster/test_other_users.py`.
