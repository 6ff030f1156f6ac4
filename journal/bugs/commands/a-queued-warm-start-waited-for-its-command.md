---
summary: A job with --initial never began once its command had ended, though its nodes saw the volume
status: fixed
release: 0.7.0
---
# A queued warm start waited for its command

**Found** by an independent test, which a model ran. After Ctrl-C, a queued `--initial` job took its room and stayed at iteration 0.

**Cause.** A node asked the command to vouch for every block that it read, since a file's size and date can be put back.

**Fix.** The job stores a digest of the volume's voxels. If no command answers within a second, a node reads its own copy through, compares that digest, and then checks each block against that reading. A changed copy still waits for a command.

**Cost.** Only without a command: each node reads the whole volume once more. A job that an earlier release stored has no digest, and waits as before.

**Test.** `test_a_rewrite_that_keeps_the_size_and_date_is_not_used_and_the_true_volume_is`.
