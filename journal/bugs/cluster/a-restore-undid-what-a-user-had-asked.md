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

**Left.** With no command attached, a restored job keeps the earlier labels until the command is run again.

**Test.** `tests/recon/recovery/test_restored_under_a_job.py`.
