---
summary: A large scan is compared over the same rows that the nodes read
status: fixed
release: 0.5.0
---

# A shifted band of a large scan did not resume

- **Found by:** an independent test of the jobs' records, which a model ran.
- **How it showed:** A scan of over 1 GiB was solved with chosen rows and vertical shifts. After `chmod`, the command said that it had other projections. After `touch`, it began another job.
- **Cause:** The nodes digest all the rows that they read, which the shifts widen. The command digested only the chosen rows.
- **Fix:** `ReadFrames` keeps the shifts' reach, also in a volume's labels for a batch.
- **Test:** `test_a_touched_scan_resumes_though_its_band_follows_shifts`.
