---
summary: The flats that matched the scan were left out, and brighter ones kept
status: fixed
release: 0.3.0
---

# The flats that matched the scan were left out, and brighter ones kept

Found by an independent test, run by a model, and also in 0.2.0. After a refill between the scan and its later flats, a rod read 12% too dense.

**Cause.** Where the beam had not drifted from one group of flats to the other, the brighter was trusted, or both if they were within 8%.

**Fix.** If the air in the nearest projections matches one group, those that differ from it by 1% are left out. A dimmer group is kept only if it is evenly dimmer, since flats that show the sample match the projections too.

**What failed.** The first version also left out flats that merely flickered, in 8 of 200 scans. The groups must now differ by six times their own scatter.

**Limit.** Without air the brighter group is still trusted: the frames are also those of a denser sample.

**Test.** `test_the_air_shows_which_flats_had_the_scans_beam`.

**Cost.** Not timed by itself. [This release's fixes](../../decisions/code/what-each-release-cost.md) were timed together.
