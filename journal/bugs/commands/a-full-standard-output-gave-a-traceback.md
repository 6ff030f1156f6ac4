---
summary: Commands ended in a traceback when their standard output was on a full disk
status: fixed
release: 0.3.0
---

# Commands ended in a traceback when their standard output was on a full disk

- **Found by:** an independent retest, run by a model.
- **How it showed:** A trial, `info` or `--help` with `> /dev/full` printed a traceback, or Python's "Exception ignored" with status 120.
- **Cause:** Nothing caught a failed `print`, and buffered lines failed only as the interpreter ended.
- **Fix:** Every command writes its lines at once, and a failed write is an `error:` with status 1. `recon` still [drops its summary](a-full-log-ended-the-job.md).
- **A regression:** With a write for each line, `plan | head -1` often ended with status 1, as an independent retest by a model found. Lines for a closed pipe are now dropped.
- **Cost:** A write for each line.
- **Tests:** `test_a_result_that_cannot_be_printed_is_an_error`, and the next.
