---
summary: Iteration 0 is saved under `--save-every` too
status: fixed
release: 0.7.0
---

# `--save-every` skipped the data term

- **Found by:** an independent test, which a model ran.
- **How it showed:** Nothing was saved before iteration N. A crash before it repeated the set-up, and if the scan's machine had gone, the job could not be collected.
- **Cause:** Only the default schedule ordered that save.
- **Fix:** Both do. Under `--save-every 1` the first iteration's save holds the data term, as before.
- **Cost:** One more commit. The same bytes are written, but sooner. `saved` in the report now begins with 0.
- **Test:** `test_with_save_every_a_failed_or_missed_save_does_not_wait_for_the_next_multiple`.
