---
summary: A small scan is compared in the rows that a filter or a shift reads beside the chosen ones
status: fixed
release: 0.5.0
---

# Rows beside a small scan's band did not count

- **Found by:** an independent review, which a model ran.
- **How it showed:** Two scans that agree in the chosen rows, such as a cropped file and a band of the whole one, were one job. Under Paganin's filter or vertical shifts their volumes differ, yet one resumed the other's save, and a batch skipped it.
- **Cause:** The rows beside the band came to be read after the identity was fixed. Only large scans' were compared.
- **Fix:** Such a job's volumes have a digest of those rows among their parameters. If it differs, a resume stops and a batch takes the scan to have changed.
- **Rejected:** Putting it into the id. Batches would then fail the bands that earlier releases have finished.
- **Cost:** A filtered or shifted band of a scan under 1 GiB is read once more.
- **Test:** `test_rows_that_only_the_phase_filter_reads_count`.
