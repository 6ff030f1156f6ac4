# A node that saw the output but could not write there failed the job after its last iteration

**Found by** the independent tests of jobs (a read-only mount) and of the operator's tools (nodes of another user), both run by models.

**Cause.** A node used the command only if it could not see the draft's folder. Seeing was taken for the right to write.

**Fix.** A node whose write is refused (EACCES, EPERM, EROFS) sends its rows to the command. That needs no guess: a probe file would have
said nothing about the files that another user's process makes in the draft. Other errors still stop the job, because an EIO from `fsync`
may report another node's lost write.

**Cost.** Such a job needs its command at the end, as one on nodes without the files does.

**Test.** `test_a_node_that_may_not_write_sends_its_rows` in `tests/recon/test_unfit_nodes.py`.
