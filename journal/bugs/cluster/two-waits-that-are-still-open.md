---
summary: With etcd down an `--out-on-nodes` job never ended, and `reconstruct` waited as long as a disk stalled
status: fixed
release: 0.3.0
---

# With etcd down an `--out-on-nodes` job never ended, and `reconstruct` waited as long as a disk stalled

**Found by** the independent review of the manual and the independent test of the cluster, run by models.

**Parts on the nodes.** They counted only once the registry named their epoch as the last, since a team that can't reach etcd can't know that no other has begun. A first fix only ended
the command after 120 s. Reporting the parts at once is not safe: if the leader ends before etcd is back, a later epoch finishes the job, and replaces or deletes them.

Now every node first notes on its disk that its parts are to be kept, and then the report (`recon/worker/unrecorded.py`). Only then is the command told. A later team that has one
of those nodes records that report instead of solving. Each team that does solve lists its nodes in the registry, so a report that had reached only some nodes is ignored if the others have written since.

This costs one write to the registry in each epoch of such a job. If a team of other nodes finishes the job beyond a partition, both sets of parts stay until `--overwrite`.

**`reconstruct`.** It read the scan on the caller's thread, and Python can't interrupt a call that waits for a disk. The command ends its own process instead, which a library must not.
The work now runs on a thread that can be left behind (`recon/command/errand.py`). The caller's thread still runs `progress` and takes signals, and passes them on.
Waking the stuck thread with a signal was rejected: that works for the test's pipe, but not on NFS.

**The program's exit** then waited for the disk, in two places. Python joins every pool's threads, and freeing an HDF5 handle takes h5py's lock, which the stuck thread may hold.
So after giving up we take our threads off Python's list, and at the exit keep all handles alive. HDF5 still closes and flushes the program's own files. Both steps use private names,
for want of public ones. `os._exit` was rejected, since a library doesn't know the exit status and would skip the program's clean-up. `tests/recon/command/test_stalled_thread.py` stalls HDF5 itself, on a pipe.

**What is left.** If the thread is stuck inside HDF5, the program's own calls of h5py wait with it, since HDF5 has one lock for a process. Frames that lie whole and uncompressed in the file are read without it.
We tried giving h5py a Python file whose reads wait on another thread, so that a stalled one can be given up and frees the lock. That works for a single file, at 4.5 times the time for small chunks.
But external links then fail, and a virtual dataset reads as zeros without an error, so it was not kept.
Only reading in a second process would mend it all. That was not built: the readers of every HDF5 layout use h5py's objects directly, and a caller with threads or MPI can't safely be forked.
The work folder is still opened and closed on the caller's thread.

**Tests.** The last three of `tests/recon/recovery/test_outside_waits.py`, and `tests/recon/recovery/test_bounded_waits.py`.
