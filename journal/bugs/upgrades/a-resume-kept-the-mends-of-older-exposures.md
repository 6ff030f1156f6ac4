---
summary: A large scan's job kept its mends after its linked exposure times had been corrected
status: fixed
release: 0.3.0
---

# A large scan's job kept its mends after its linked exposure times had been corrected

- **Found by:** an independent retest, run by a model, of the change that spares a resume its screening.
- **How it showed:** The same command resumed, and ended 25% off a fresh run with exit status 0.
- **Cause:** The stamp covers the files of frames and angles. Exposures and a monitor may be linked from others, and reach the job's id only through the mends.
- **Fix:** The specification keeps a digest of all the metadata that screening reads, and stored mends are used only if that is the same.
- **Cost:** None.
- **Test:** `test_exposures_that_are_corrected_in_a_linked_file_are_screened_again`.
