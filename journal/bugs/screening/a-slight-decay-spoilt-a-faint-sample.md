---
summary: A change of the beam is weighed against what the sample absorbs
status: fixed
release: 0.5.0
---

# A slight decay of the beam spoilt a faint sample

**Found by.** An independent test of scans and instruments, which a model ran.

**How it showed.** A beam that fell by 0.9% left a phase scan 60% off, and a wide light plate 32%, even with `--beam changing`.

**Cause.** Air had to change by 1%, and anything that absorbed under 1% was air, so that no fit ran either.

**Fix.** A small change counts from 1% of the sample's mean attenuation, read from the outermost air at both sides. Air must also absorb under a quarter of the mean. Both scans are now 2 to 3% off.

Two attempts failed. The mean of all clear patches holds some of so faint a sample, and left it 17% too dense. Agreement of the two sides alone took a turning bar's ends for a beam in 7 of the tests' scans, so the change must also go one way or be shared by the whole frame. None of 600 other steady scans (seeds 100 to 399 of `bar_scans` and `plain_scans`) is changed by that rule.

**Test.** `tests/recon/volumes/test_options_together.py`.
