---
summary: `recon` and `jobs collect` share one review of an earlier release's job, with two more known faults
status: replaced
release: 0.5.0
---

# Some faults of 0.4.0 passed the upgrade

- **Found by:** an independent test of the jobs' records, which a model ran.
- **How it showed:** `jobs collect` delivered a job whose grid missed an outer part, which `recon` refused. And `recon` resumed a wide body beside a dense pin, at 0.38 of its density, and a sweep under ray weights whose second volume was 2.9% off.
- **Cause:** `collect` had a shorter list of checks, and neither list had those two rows of the changelog.
- **Fix:** Both go through `earlier_work._fault`. It stops a nearly level, wide job whose views have a part that today's margin would bridge, and a refilled sweep whose first weight is not 1.
- **The voxel size:** The same test found that `collect` kept 0.4.0's reading of it. It now takes the scan's, if that is there, as `recon` does.
- **A needless refusal:** [Sound jobs with a detector blur](a-harmless-blur-stopped-an-upgrade.md) were stopped too.
- **Rejected:** Comparing data terms, as for 0.2.0. It needs the scan on the nodes, which `collect` can't give, and discards iterations unasked.
- **Tests:** `tests/recon/test_earlier_solves.py`, in which every refusal must also be a doubt.

**Since 0.6.0.** The scan is not read again, and [the table of faults](../../decisions/job/converting-stored-jobs.md) has replaced these comparisons and their tests.
