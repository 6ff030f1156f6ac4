---
summary: A job that had left the cache took one rounded step through it after each resume
status: fixed
release: 0.3.0
replaced: Its fix, by [one-rule](../../decisions/reuse/one-rule.md)
---

# A job that had left the cache took one rounded step through it after each resume

- **Found by:** an independent retest of the fix for dense markers, run by a model.
- **How it showed:** An untilted scan with 200 markers left the cache at iteration 5, and was stopped and resumed near 45. Faint contrast then ended 43 to 239% off.
- **Cause:** The save's record of that was read only after the first step. That step was thought harmless, as it misses everywhere. But by then the state looked even, so its input was rounded.
- **Fix:** The record is read before the first step. The same mistake was in two more places. A dense part that showed after iteration 40 was known only to the
  planner, which a resume or a widening replaces: the job now leaves the cache then too, and saves say so. And one that showed in the first step after a resume was
  taken to have shown before, so the job did not start again.
- **Cost:** None.
- **Test:** `test_a_job_that_has_left_the_cache_resumes_without_it` and `test_a_dense_part_that_shows_late_is_recorded_for_a_resume`.
