---
summary: A command that asked for another type or pixel size while the volume was written got the old parts, or failed the job
status: fixed
release: 0.7.0
---
# A rerun during the writing was ignored or failed the job

**Found by** an independent test, which a model ran.

**How it showed.** Parts came out as float32 and 1 µm for a command that asked for uint16 and 2 µm, with status 0. A gathered volume's job failed with "No such file or directory".

**Cause.** Parts were written from the specification as it was when the writing began. The new command deletes the superseded drafts, and a node that was writing one took that for a failure.

**Fix.** The leader looks for a later command before the parts are named, and they are written again. A command that came later still compares the report's labels with its own, and says what to do. A node whose write fails first asks whether the volumes have been superseded.

**Cost.** One read of the registry before parts are named.

**Tests.** `tests/recon/command/test_rerun_while_writing.py`.
