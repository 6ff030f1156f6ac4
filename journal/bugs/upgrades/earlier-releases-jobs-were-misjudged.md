---
summary: The command resumed two kinds of spoilt job, and gave up two others for a false reason
status: replaced
release: 0.3.0
replaced: Starting afresh for other corrections, by [knowing-a-job-by-its-request](../../decisions/saving/knowing-a-job-by-its-request.md)
---

# The command resumed two kinds of spoilt job, and gave up two others for a false reason

**Found by** an independent retest, run by a model.

| The stored job | How it showed | Cause | Now |
|---|---|---|---|
| A wide plate whose slab a86eac3 guessed | Resumed with false layers, 23% off | The rule looked at the slab that was asked for, not the settled one | It is not resumed. The error that asks for the thickness says why |
| 0.2.0's, with noise-free air | Resumed without TV, 3 to 7% off | A run keeps its survey, in which TV's unit was zero | It starts afresh, and says why |
| 0.2.0's, with a beam step that is now mended a little differently | "Another scan or other options"; refused on a standing cluster | The mends are in the id, and the old job was running | It is stopped, a new job starts, and the reason is true |
| 0.2.0's, tilted, without `--slices` | Adding `--slices all` started afresh | The option is in the id | It is the same job if it has settled on the whole depth |

A job that goes on with slices that an earlier release chose now says so.

We did not resume the job with other mends, however close they are: no limit on the mends bounds the volume's error.
Turning TV on in the middle of a solve would not give a fresh run's volume either.

**Cost.** Those jobs' iterations are done again.

**Tests.** `tests/recon/upgrade/test_released_faults.py`, and the last two of `tests/recon/command/test_same_request.py`.

**Since 0.6.0.** The scan is not read again, and [the table of faults](../../decisions/job/converting-stored-jobs.md) has replaced these comparisons and their tests.
