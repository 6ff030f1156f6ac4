---
summary: Restoring the registry under a running job brought back an earlier length, pixel size or run
status: fixed
release: 0.7.0
---

# Restoring the registry under a running job brought back an earlier length, pixel size or run

**Found by** an independent test of the operator's tools, which a model ran, with `etcdctl snapshot`.

| Since the backup | After the restore |
|---|---|
| `jobs set` had raised the length from 1,000 to 3,000 | The job ended at once, with status 0 |
| A second command had corrected `--pixel-size` | Parts had the old size, and a file failed after its solve |
| `--restart` had begun a new run | The job waited for the deleted save, and advised `--restart`, which would have deleted the good one |

**Cause.** Only saves were guarded against a registry that goes back. All else was taken as it stood.

**Fix.** A request for a length has a date. The leader keeps the latest, puts it in every save, and writes it back over an older one. The key's version can't serve as that date, since a restored registry uses its numbers again.

A waiting command notices that the job's orders no longer list it, which only a registry from before its submission can cause. It then stores its specification and orders again, and asks all disks for lost runs. A run that another follows gives way whatever its iteration. We first thought of watching the record's version fall, but the workers raise it again between two looks.

**After a retest,** which another model ran: the leader mended only a registry that held an older request, and not one that held none. And a restore that also undid a `--restart` ended the only leader that knew of the request. Now a waiting command follows the request too, and either mends the registry while the run is unfinished.

**Left.** With no command attached, a restored job keeps the earlier labels until the command is run again. A priority goes back to the backup's, which has an expected failure. It would need a date and a keeper, as the length has.

**Test.** `tests/recon/recovery/test_restored_under_a_job.py`.
