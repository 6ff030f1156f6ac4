---
summary: A full disk destroyed the earlier report, and the stump blocked the command
status: fixed
release: 0.3.0
---

# A full disk destroyed the earlier report, and the stump blocked the command

**Found by** the independent test of deletions, run by a model.

**Cause.** Reports, pages and pictures were written in place. The stump was no longer a report, so it counted as the user's own file.

**Fix.** `outputs.replacing` writes beside the file, syncs and renames, for these and for `simulate`. A link and the file's mode are kept.
A pipe or an empty file is still written in place, since a shell may hold it open, and is emptied again if that fails.

**Cost.** Replacing such a file needs the right to write to its folder.

**Test.** `test_a_report_that_cannot_be_written_leaves_what_was_there` in `tests/test_replacing_outputs.py`.
