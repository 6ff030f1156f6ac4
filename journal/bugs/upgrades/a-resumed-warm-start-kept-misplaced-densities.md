---
summary: A job that 0.4.0 began from a misplaced initial volume stops for review
status: fixed
release: 0.5.0
---

# A resumed warm start kept its misplaced densities

**Found by.** An independent test of the upgrade, which a model ran.

**How it showed.** Version 0.4.0 began a job from a thinner volume. Resumed, it ended 87% from a new job's after 15 iterations, with a note that only the start's detail had been used.

**Cause.** The resuming command judged the start by today's rule, and stored that verdict as if it had been applied.

**Fix.** For those releases' jobs the verdict is a known fault. The command stops, keeps the save and names `--restart`. The false note is gone.

**Limit.** `jobs collect` doesn't open the initial volume, so it knows of this only after such a stop. Another sample's start can't be told once the solve has left it. The changelog lists both.

**Test.** `test_a_warm_start_kept_its_misplaced_densities` in `tests/recon/test_earlier_solves.py`.

**Since 0.6.0.** Under [the table of faults](../../decisions/job/converting-stored-jobs.md), such a job starts again from its data term, and today's checks judge its initial volume. A collect lacks that volume, and doubts the job.
