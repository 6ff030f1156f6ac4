---
summary: A job that 0.2.0 had examined skipped every check that came later
status: replaced
release: 0.3.0
replaced: The stop, by [knowing-a-job-by-its-request](../../decisions/saving/knowing-a-job-by-its-request.md)
---

# A job that 0.2.0 had examined skipped every check that came later

- **Found by:** an independent test of the operator's tools, run by a model.
- **How it showed:** A half turn that was listed as a full one resumed after the upgrade, and ended 67% off with status 0. A new job stops for it.
- **Cause:** A settled geometry stood for a passed examination, whichever release had made it.
- **Fix:** A run records that it has passed today's checks. One that has not is examined once, with its stored axis and roll as if they were given.
  If it is refused it keeps its save, which `--no-checks` [takes over](../solver/the-floors-refusal-lost-the-solve.md).
- **Limit:** An axis that 0.2.0 found stands unless another fits decisively better, even where a new job would ask for it.
- **Cost:** One examination at the first resume after an upgrade, and one more small record for each job.
- **Test:** `tests/recon/test_inherited_checks.py`.

**Since 0.6.0.** The scan is not read again, and [the table of faults](../../decisions/job/converting-stored-jobs.md) has replaced these comparisons and their tests.
