---
summary: An earlier release's job at its least `--memory` did not resume under its own command
status: open
release: 0.4.0
---

# An earlier release's job at its least `--memory` was refused

**Found by** an independent test of upgrades, run by a model: 4 of 32 jobs lacked 5 MiB.

**Cause.** The least memory now counts up to 8 MiB of slack for a wide state, and 27 for the cipher between machines. Version 0.3.0 had added up to 32 for the checks.

**Fix.** A job that another release began runs with its least budget if it is at most 64 MiB short, and says by how much it may exceed the limit. A new job is still refused.

**Rejected.** Leaving those terms out for old jobs would hide memory that they do take. With no bound, a mistyped `--memory` would be ignored.

**Cost.** Where the limit is also the kernel's, such a job may be killed in place of being refused. Its save stays.

**Test.** `test_a_job_goes_on_under_a_limit_that_is_now_a_little_too_low`.

## A leeway of a fifth broke the promised 64 MiB

- **Found by:** a review of the changes, run by a model.
- **How it showed:** A 2048³ job that 0.4.0 had begun at its least `--memory` resumed with a plan 141 MiB over it.
- **Cause:** When the plan came to [count more buffers](../saves/checksums-past-the-memory-limit.md), the leeway was raised to a fifth of the least memory, so that such a job would resume.
- **Fix:** The leeway is 64 MiB again.

## Such a job was then refused

- **Found by:** a review of the changes, run by a model.
- **How it showed:** That job's own command no longer resumed it, and asked for more memory.
- **Cause:** We had taken its least plan to be the smallest possible, since its bands have one row. But that plan keeps spare buffers, so that the disk works beside the cores.
- **Fix:** Where nothing else fits, an earlier release's job goes without them: three bands of the state in place of five, and one block of each stack in place of two. The bits are the same. New jobs keep their plan.
- **Cost:** The cores and the disk then take turns.
- **Tests:** `test_an_earlier_releases_cube_resumes_at_that_releases_least_memory` and `test_without_spare_buffers_a_step_keeps_its_plan_and_its_bits`.

| Least `--memory` in MiB, cached | 0.4.0 | A new job | An earlier release's job |
|---|---|---|---|
| 256²×2048 on 2 nodes | 271 | 334 | 310 |
| 1024³ on 2 | 384 | 442 | 401 |
| 2048³ on 64 | 1044 | 1185 | 1032 |
| 4096³ on 256 | 3685 | 4122 | 3530 |

Those are plans. A job of 128²×2048 that 0.4.0 had begun under 244 MiB, with a peak of 308, resumed under 192 with a plan of 253 and a peak of 208.

Of 240 plans of 128 to 4096 columns and 256 to 4096 slices, 10 still lacked 67 to 156 MiB. All were cached, with 4096 slices, or 2048 and four weights.
The cache's keys and the checksums, which 0.4.0 held without counting them, can't be offloaded.

## Still open: cached jobs now go on as exact ones

We expected [that](../../decisions/job/converting-stored-jobs.md) to end the matter, since an exact solve has no keys. It only moved it: an exact solve's least plan is the larger on a very wide grid.
Of 240 such plans, 24 of 0.4.0's and 19 of 0.5.0's lack over 64 MiB, and at most 148. All have 4096 columns. Such a job is refused with the memory that it needs, and keeps its save.
Iterating again with today's cache was not built: the surveys of the earliest jobs lack what it needs, and tall jobs would be short again. `test_an_earlier_releases_wide_cached_slab_resumes_at_that_releases_least_memory` is the expected failure.
