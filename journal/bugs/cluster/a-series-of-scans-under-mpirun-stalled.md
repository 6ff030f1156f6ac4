---
summary: A series of scans under mpirun, with one work folder, stalled for 120 s and failed
status: fixed
release: 0.3.0
---

# A series of scans under mpirun, with one work folder, stalled for 120 s and failed

**Found by** the independent test of the operator's tools, run by a model.

**Cause.** The other ranks left first, and opened the folder for the next scan. Rank 0 then removed it, with its secret, and made another.
To the others, what it posted there looked like nothing.

**Fix.** Only rank 0 makes the folder. The others open it anew at each look, change nothing in opening it, and answer no call that has ended.
That also ends a race on NFS 4, found by the second such test, in which a rank took another's new secret for a file of the user's.

**Cost.** If rank 0 can't use the folder, the others wait out their two minutes, unless the launcher ends them.

**Test.** `tests/cluster/test_series_of_jobs.py`.
