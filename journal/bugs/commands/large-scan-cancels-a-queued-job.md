---
summary: Submitting a large scan cancelled another scan's queued job
status: fixed
release: 0.3.0
---

# Submitting a large scan cancelled another scan's queued job

- **Found by:** the independent test of the operator's tools, run by a model.
- **How it showed:** Of two scans with the same flats, angles and `--out`, the first was cancelled without a word.
- **Cause:** An inactive job with the same outline and no save was assumed to have lost its files.
- **Fix:** That cancel is gone. Every cancel that the user didn't order names its run, and asks the disks for a save
  first.
- **Cost:** None.
- **Tests:** `test_another_scan_of_a_series_leaves_a_waiting_job_alone`.
