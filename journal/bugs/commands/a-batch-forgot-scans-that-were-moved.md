---
summary: After the scans' folder was moved, a batch gave every scan a new name and solved it again
status: fixed
release: 0.7.0
---
# A batch forgot scans that were moved

**Found by** an independent test, which a model ran.

**How it showed.** The volumes were made again as `archive_s1.h5`, and an unfinished job's save was left behind.

**Cause.** A name was matched only by the scan's absolute path, or by its path from the output folder.

**Fix.** A scan also keeps its name if it has the same file name and sampled content, and is gone from the old place. A copy is still a scan of its own.

**Cost.** None.

**Tests.** `test_a_scan_that_was_moved_keeps_its_name_and_a_copy_gets_its_own`.
