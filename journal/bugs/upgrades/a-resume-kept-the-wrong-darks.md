---
summary: A job resumed after its darks' exposure times had been corrected
status: fixed
release: 0.3.0
---

# A job resumed after its darks' exposure times had been corrected, 6.6% off

**Found by** independent testing of the operator's tools, by a model.

**Cause.** Exposures choose the darks. A small scan's id covered the darks' pixels and the mends, but not that choice.

**Fix.** The choice is a field of the job's specification, and part of its id.

**Rejected.** In the fingerprint, it would have orphaned 0.2.0's jobs with darks of two exposures. Their first resume compares the data terms anyway.

**Cost.** None.

**Test.** `test_corrected_exposures_of_darks_make_another_job`.
