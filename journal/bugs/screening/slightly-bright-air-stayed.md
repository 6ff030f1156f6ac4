---
summary: Air that was 1 to 3% brighter than the flats lowered the density
status: fixed
release: 0.5.0
---
# A beam slightly stronger than the flats' stayed uncorrected

**Found by** an independent test of reading scans, which a model ran.

**How it showed.** A steady beam 1 to 3% stronger than the flats' left a sample in air 8% too light.

**Cause.** Steady air was followed only from 3% above the flats, to spare fringes and noise.

**Fix.** Air is followed from 0.25%, and from 1% of the sample's mean attenuation, if its patches agree to 15% of that level over more than a fringe covers. A weaker beam still looks like a wide sheet.

**A regression,** which an independent retest by a model found: the bright side of a beam that leans passed for a stronger beam (111% of the mass, against 103%). A slight level must now hold in all the still air at the sides, and a slight course in the frame's mean.

**Tests.** `test_a_beam_that_leans_is_no_stronger`, and `test_a_beam_that_is_slightly_brighter_than_the_flats_is_followed`.
