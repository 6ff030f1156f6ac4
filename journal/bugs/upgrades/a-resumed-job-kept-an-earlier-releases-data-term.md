---
summary: A resumed 0.2.0 job kept a data term that this release would make differently
status: replaced
release: 0.3.0
---

# A resumed 0.2.0 job kept a data term that this release would make differently

**Found by** a lead of an independent review, run by a model, which we then reproduced with real jobs of 0.2.0.

**Cause.** A job's id covers the raw frames, the mends and the options. It does not cover what a release makes of them, and each such change needed a rule of its own in the command.

**Fix.** Until it has a save of its own, an inherited job makes today's data term and compares it with the saved one. Within 0.1%, or 10% for a wide sample, it goes on. Otherwise it starts again from today's, and the report says so.

| Scan, 64 columns | Data terms differ by | 0.2.0's volume from today's | Resumed, now |
|---|---|---|---|
| A sample that fits, with or without stripe removal | 0 | 0 | goes on |
| Untilted, 1.5 widths | 3e-7 | 4e-6 | goes on |
| Five dead columns | 9e-6 | 2e-5 | goes on |
| A zinger in one flat | 0.16% | 0.33% | done again |
| 2 widths, at 20° and 45° | 3.5 and 19% | 2.6 and 9% | goes on; done again |
| Untilted, 5 widths | 230% | 140% | done again |

A dead block was already told by its mends, and starts a new job.

**Cost.** The first resume after an upgrade reads the scan again, and needs disk for one more data term for a moment. A wide sample under a steep tilt has its iterations done again.

**What was undone.** At first wide samples had the limit of 0.1% too, so that nearly every such job lost its iterations, and `test_released_slabs.py` no longer held a resumed
job to its own release's volume. An independent retest judged that test weaker. A stored job is to resume as it was unless that is wrong, so the test is back as it stood.

**Test.** `tests/recon/test_inherited_data.py`.

**Since 0.6.0.** The scan is not read again, and [the table of faults](../../decisions/job/converting-stored-jobs.md) has replaced these comparisons and their tests.
