---
topic: Bugs
summary: An earlier release's job at its least `--memory` did not resume under its own command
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
- **Cause:** When the plan came to [count more buffers](bug-checksums-past-the-memory-limit.md), the leeway was raised to a fifth of the least memory, so that such a job would resume.
- **Fix:** The leeway is 64 MiB again. A job that lacks more is refused with the memory that it needs, and its save stays. It can't offload more, since its least plan already has bands of one row.
- **Cost:** Such a job's own command no longer resumes it until `--memory` is raised.
- **Test:** `test_an_earlier_releases_cube_exceeds_no_limit_by_over_64_mib`.
