---
summary: The usual exposure was one that no frame had
status: fixed
release: 0.5.0
---
# Two exposures for half the views each lost their darks

**Found by** an independent test of reading scans, which a model ran.

**How it showed.** With 120 views of 0.1 s and 120 of 0.4 s, the long darks were left out as lit, and the sample had 95.8% of its density. With 121 and 119 views, the run stopped as documented.

**Cause.** The median exposure was 0.25 s. No dark matched it, so all were pooled.

**Fix.** The usual exposure is the middle one of those that were recorded.

**Tests.** The last in `tests/scans/test_dark_current.py`.
