---
summary: A job that was forgotten just after it was listed stopped other commands
status: fixed
release: 0.3.0
---

# A job that was forgotten just after it was listed stopped other commands

- **Found by:** a review by a model.
- **How it showed:** On a standing cluster, `recon` or `jobs list` could exit 1 with "This cluster has no job", naming another's job. That could come after the volume was finished.
- **Cause:** Each command that ends deletes the records of old jobs. Others list the records first, and read each specification afterwards.
- **Fix:** The ledger raises `UnknownJob`, and each loop over the jobs passes such a one by.
- **Cost:** None.
- **Test:** `tests/recon/recovery/test_forgotten_jobs.py`.
