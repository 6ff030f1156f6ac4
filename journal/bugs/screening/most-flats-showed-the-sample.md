---
summary: Flats at two levels were averaged if the dim ones were the more
status: fixed
release: 0.3.0
---

# Flats at two levels were averaged if the dim ones were the more, which halved a plate's density

**Found by** independent testing of the core, by a model: six of ten flats had been taken before a wide plate had left the beam.

**Cause.** Flicker was measured in the brighter half of the flats. That half then held both levels, so their gap passed for flicker.

**Fix.** Two levels that lie over 8% and three times their own range apart are told apart first. Air that matches one of them decides. Dim flats that clearly have a sample's texture are left out. Otherwise the run stops and asks.

**What failed.** Keeping the bright ones wherever there was no air. The retest, by a model, found a wide plate 21 to 39% too dense if a quarter of its flats had a stronger beam.

**Limit.** Bright flats that are under a quarter of all still count as the odd ones. The tested run then stopped for a negative sample.

**Cost.** Some such scans are stopped. No further read.

**Tests.** The first four of `tests/scans/test_odd_references.py`.
