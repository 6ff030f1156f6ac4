---
summary: A typed `--tolerance 0.1` lifted a short solve's limits and forced the cache on, yet counted as the default's job
status: fixed
release: 0.5.0
---
# Typing the default tolerance

**Found by** a review and an independent test, both run by a model. In a solve of under 80 iterations, `--tolerance 0.1` could move a faint feature by most of its contrast.
A job's identity took 0.1 as left out, so the same command without it resumed that job, or skipped its volume.

**Cause.** The allowance of a short solve followed its tolerance, so that a user could overrule it. Any typed tolerance also kept the cache on where the default is the exact solve.

**Fix.** The allowance follows the number of iterations, and no tolerance raises it. `tolerance_for` and `is_default` in `engine/error_limits.py` make 0.1 the same as none, for `recon` and for `solve`.

**Cost.** 0.1 no longer keeps the cache on for a small scan. Any other value does.

**Tests:** `test_typing_the_default_tolerance_gives_the_same_job_and_volume`, `test_no_tolerance_spoils_them_in_a_short_solve` and `tests/engine/test_error_limits.py`.
