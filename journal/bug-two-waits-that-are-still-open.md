# With etcd down an `--out-on-nodes` job never ended, and `reconstruct` waited as long as a disk stalled

**Found by** the independent review of the manual and the independent test of the cluster, run by models. **The first is open in part.**

**Parts on the nodes.** They count only once the registry names their epoch as the last: a team that can't reach etcd can't know that no other has begun. The command
was kept content by relayed beats, for ever. It now ends after 120 s and says that the parts are written; the same command collects them once etcd answers. Finishing without the
registry was thought through, not built. The command could report the parts at once, as they are whole. But if the leader ends before etcd is back, or another
team has begun beyond a partition, a later epoch finishes the job, and the agents then delete the parts that the user was told of. A late volume is the lesser harm.

**`reconstruct`.** It read the scan on the caller's thread, and Python can't interrupt a call that waits for a disk. The command ends its own process instead, which a library must not.
The work now runs on a thread that can be left behind (`recon/command/errand.py`). The caller's thread still runs `progress` and takes signals, and passes them on.
Waking the stuck thread with a signal was rejected: that works for the test's pipe, but not on NFS.

**What is left.** The thread stays until the disk answers. If it holds h5py's lock, or a pool's thread is stuck too, the program's own use of h5py or its exit waits with it.
The work folder is still opened and closed on the caller's thread.

**Tests.** The last three of `tests/recon/test_outside_waits.py`, one of them expected to fail, and `tests/recon/test_bounded_waits.py`.
