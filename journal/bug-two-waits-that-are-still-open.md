# With etcd down an `--out-on-nodes` job never ended, and `reconstruct` waits as long as a disk stalls

**Found by** the independent review of the manual and the independent test of the cluster, run by models. **Both are open in part.**

**Parts on the nodes.** They count only once the registry names their epoch as the last: a team that can't reach etcd can't know that no other has begun. The command
was kept content by relayed beats, for ever. It now ends after 120 s and says that the parts are written; the same command collects them once etcd answers. Finishing without the
registry would need the nodes to agree among themselves, which has not been tried.

**`reconstruct`.** It reads the scan on the caller's thread, and Python can't interrupt a call that waits for a disk. The command ends its own process instead, which a library must not.
Running the command's work on a thread that can be abandoned has not been tried.

**Tests.** The last three of `tests/recon/test_outside_waits.py`, two of them expected to fail.
