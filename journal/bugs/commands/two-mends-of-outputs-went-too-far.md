---
summary: A batch took another scan for a moved one, and no volume could be written on a disk without permissions
status: fixed
release: 0.7.0
---

# A batch took another scan for a moved one, and no volume could be written on a disk without permissions

**Found by** an independent retest of the mends to outputs, which a model ran. No release had either fault.

| What happened | Cause | Fix |
|---|---|---|
| After Monday's raw data was archived, Tuesday's scan got its name, and `--overwrite` replaced its volume | A scan counted as moved if its file's name and bytes agreed. A master file that links to its frames is the same each day | The volume or the job under that name must be of this very scan |
| On ntfs-3g and many CIFS mounts nearhit refused the draft's folder that it had just made | Such a disk shows every folder as open to all | A folder for outputs passes if a new private file shows as open too. One with a secret is still refused, and the advice no longer names `chmod` |

The retest also showed that a link left at the old path made the moved scan count as a copy. Paths are now compared without their links.

It reported that a batch which was killed, and is run again after `jobs finish`, calls the shortened volume done. We left that: the batch collects its own job, and says what it would have said had it lived.

**Cost.** A scan that is moved and also given other options gets a new name, as it did in 0.6.0.

**Tests.** `test_a_like_file_that_links_to_other_frames_gets_no_archived_scans_name` and `test_a_disk_without_permissions_takes_outputs_but_no_secret`.
