---
summary: A node that saw the output but could not write there failed the job after its last iteration
status: fixed
release: 0.3.0
---

# A node that saw the output but could not write there failed the job after its last iteration

**Found by** the independent tests of jobs (a read-only mount) and of the operator's tools (nodes of another user), both run by models.

**Cause.** A node used the command only if it could not see the draft's folder. Seeing was taken for the right to write.

**Fix.** A node whose write is refused (EACCES, EPERM, EROFS) sends its rows to the command. That needs no guess: a probe file would have
said nothing about the files that another user's process makes in the draft. Other errors still stop the job, because an EIO from `fsync`
may report another node's lost write.
With `--out-on-nodes` the same held for a node whose own disk was full. It is now left out, like one that can't offload.

**Cost.** Such a job needs its command at the end, as one on nodes without the files does.

**Test.** `test_a_node_that_may_not_write_sends_its_rows` and `test_a_node_without_room_for_its_part_is_left_out` in `tests/recon/recovery/test_unfit_nodes.py`.
