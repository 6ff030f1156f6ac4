---
summary: Counts between narrow slits were taken for the marks of detector gaps
status: fixed
release: 0.3.0
---

# Counts between narrow slits were taken for the marks of detector gaps

**Found from** a lead of an independent test, run by a model, about slits with glare. Glare of up to 20% stopped none of 300 scans, and changed no beam.
But nearly all with under 30% of the frame lit had some ordinary counts listed as gaps. Every pixel with such a count was then filled in from its neighbours.

**Cause.** A mark is a repeated value eight times as bright as 70% of the pixels. Those lay in the shadow, and counts repeat by chance.

**Fix.** Where over 1% of the pixels are that bright and change from frame to frame, they set the scale. None of the 300 has such a mark now. Two still get a false gap of under 50 pixels, as dead in some views.

**Cost.** A stored job that had such marks starts afresh.

**Test.** `test_the_light_between_narrow_slits_marks_no_gap`.
