# Commands ended in a traceback when their standard output was on a full disk

- **Found by:** an independent retest, run by a model.
- **How it showed:** A trial, `info` or `--help` with `> /dev/full` printed a traceback, or Python's "Exception ignored" with status 120.
- **Cause:** Nothing caught a failed `print`, and buffered lines failed only as the interpreter ended.
- **Fix:** Every command writes its lines at once, and a failed write is an `error:` with status 1. A closed pipe gives that status in silence. `recon` still [drops its summary](bug-a-full-log-ended-the-job.md).
- **Cost:** A write for each line.
- **Test:** `test_a_result_that_cannot_be_printed_is_an_error`.
