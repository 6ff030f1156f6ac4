---
summary: A work folder from a backup began again although the local disks held a save, or needed two nodes to find it
status: fixed
release: 0.3.0
---

# A work folder from a backup began again although the local disks held a save, or needed two nodes to find it

**Found by** an independent test of the operator's tools, run by a model.

**Cause.** A restored folder counts as a copy, and got the packs in `NEARHIT_DATA_DIR` but not their receipts, which would pass another folder's history off as its own.
Without a receipt, the geometry had to be in the registry already, and two disks had to agree on a manifest.

**Fix.** It gets the receipts as hints. A hint counts only for the record's own run, if the record's save is absent or gone, the hinted one is whole,
and the registry's findings don't contradict it.

**Cost.** None.

**Test.** `test_a_work_folder_from_a_backup_resumes_from_the_local_disks`.
