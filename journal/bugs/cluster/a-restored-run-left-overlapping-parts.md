---
summary: After a restore, an `--out-on-nodes` job used an epoch's number again, and left overlapping parts
status: fixed
release: 0.3.0
---

# After a restore, a job on the nodes left overlapping parts

- **Found by:** the independent test of the operator's tools, run by a model.
- **How it showed:** The registry was restored to before a finished `--out-on-nodes` job's first save. The nodes solved it again, and then held five parts with 192 rows of a volume of 96.
- **Cause:** Parts give way only to a later epoch's. The restore had set the epoch back, so its number was used again.
- **Fix:** The disks say in which epoch a run last wrote parts, and its record skips past that.
- **Rejected:** Deleting the parts of any other epoch than the record's. A backup of a finished job would then delete parts that were written after it.
- **Cost:** None. The job is still solved again, as the restored record asks. The first parts stay until the new ones are whole.
- **Test:** `test_parts_that_a_restored_run_writes_again_replace_the_first`.
