---
summary: A flicker behind a wide sample was left in if a tenth of the views showed air
status: replaced
release: 0.3.0
replaced: By [fitting-the-beam](../../decisions/reading/fitting-the-beam.md)
---

# A flicker behind a wide sample was left in if a tenth of the views showed air

Suspected by a review by a model. A flicker of 2% was put on the patch levels of 787 scans whose sample covers the detector in most views. It was left in for 131 that show air at times.

**Cause.** The search for a flicker gave way to the air as soon as a tenth of the views had some. But the air is only followed in patches that are always clear.

**Fix.** It gives way only if nine tenths of the views have air, or if `--no-checks` left a question about the air unasked. 479 of those scans were mended, and now 597 are. No flicker is found in 3,775 sound scans, nor in every other view of them.

**Cost.** A stored job of such a scan starts afresh.

**Still open.** At uneven angles, such as golden ones, a flicker is not sought (17 scans). In 38 more it doesn't stand out from the sample's own changes.

**Tests.** The two of a flicker in tests/scans/test_screening_passers.py, of which that at golden angles is expected to fail.
