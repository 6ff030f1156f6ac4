---
summary: A TIFF mask that was stored bottom-up masked the mirrored pixels. It is now refused.
release: 0.7.0
status: fixed
---

# A mask's Orientation was ignored

**Found by** an independent test, which a model ran. A `--mask` with the Orientation 4 left the volume 9% off.

**Cause.** The tag was never read. **Fix.** A mask that declares other flips than the projections have is refused, as flats are. One without a tag still counts as stored.

**Test.** `tests/scans/test_exclusions.py`.
