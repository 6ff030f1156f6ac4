---
summary: Empty projections were kept if the sample covered under a fifth of the frame
status: fixed
release: 0.3.0
---

# Empty projections were kept if the sample covered under a fifth of the frame

Found by an independent test, run by a model, and also in 0.2.0. A few were solved in silence, and a longer run stopped the scan for its order.

**Cause.** A small sample may leave the view between two frames, so only wide ones counted.

**Fix.** A compact one counts too, if it never nears the sides and every other view holds its whole mass.

**Limit.** That needs 48 views, and a sample that adds 0.02 to three patches.

**Test.** `test_frames_without_a_compact_sample_are_left_out`.

**Cost.** Not timed by itself. [This release's fixes](../../decisions/code/what-each-release-cost.md) were timed together.
