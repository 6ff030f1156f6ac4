---
summary: Under any tilt, every view of an arc weighed the same
status: fixed
release: 0.5.0
---
# A tilted backprojection of most of a turn counted some directions twice

**Found by** an independent test of reading scans, which a model ran.

**How it showed.** At a tilt of 0.2°, 270° of views were 31% from the truth, and their first 180° alone 13%.

**Cause.** Views without an opposite weighed more only at a tilt of exactly 0. Trials did the same.

**Fix.** Under a tilt `a`, the frequency `(u, v)` of a view is measured again `π + 2 atan(v sin a / u)` later. Views without an opposite gain the share of their frequencies that the scan lacks a second time. Full turns and arcs under half a turn keep their weights.

The distance from the whole turn's volume, for the scans of `tests/recon/volumes/test_fbp.py`:

| Tilt, arc | Before | Such views doubled | Now |
|---|---|---|---|
| 0.2°, 270° | 9.0% | 0.8% | 0.8% |
| 20°, 270° | 15.9% | 14.9% | 13.8% |
| 20°, 330° | 8.1% | 9.6% | 7.9% |
| 0.2°, 270°, offset (6.2% untilted) | 13.7% | 10.6% | 10.6% |

Plain doubling was the first attempt, and harmed a small gap under a steep tilt.

**Tests.** `test_three_quarters_of_a_slightly_tilted_turn_give_the_whole_turns_volume`.
