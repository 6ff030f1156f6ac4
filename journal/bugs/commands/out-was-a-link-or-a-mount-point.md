---
summary: An `--out` that was a link was replaced, and one that was a mount point failed after the whole solve
status: fixed
release: 0.3.0
---

# An `--out` that was a link was replaced, and one that was a mount point failed after the whole solve

**Found by** the independent tests of saves and of files, run by models.

**Cause.** Any empty folder was accepted, and later renamed away.

**Fix.** A link is followed, so drafts and volume go to the disk that it names. A mount point, bind mounts included, is refused before the solve.
The link is resolved when writing and not in the options, which would have changed the ids of stored jobs.

**That fix broke the queue**, as an independent retest by a model found. It still compared outputs by name, so two `--overwrite` jobs could write one file, and
it counted the room on the link's disk. Both now go by the target. Private clusters with different work folders know nothing of each other, with or without links.

**Cost.** None.

**Tests.** `tests/scans/test_volume_target.py`, and the tests of links in `tests/recon/command/test_kept_work.py`.
