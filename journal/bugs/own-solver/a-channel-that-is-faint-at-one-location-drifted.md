---
summary: A split operator spoiled a channel that was faint at one location alone
status: fixed
release: 0.3.0
replaced: The detection, by [channels-are-declared](../../decisions/own-solver/channels-are-declared.md)
---

# A split operator spoiled a channel that was faint at one location alone

**Found by** an independent retest of the cache, run by a model. An imaginary part that was faint at one of four locations ended 16 to 71% off, without an error. 0.2.0 has it too.

**Cause.** [Channels](a-faint-channel-drifted.md) were measured over all locations, and locations over all channels, so bright ones hid it both ways. Near misses then rounded it coarsely.

**Fix.** `local_channels_of_rows` measures 128 values of each part and each channel along the last short axis, at each location. One with under a quarter of the structure of another there limits that location's hits, and makes rounding finer.

The find's three solves end within 0.01%. Of 72 fresh ones with 3 to 16 locations, 47 were over 2% off, the worst by 73%. Now the worst is 1.1%.

**Cost.** Those solves get 27 to 30% of hits instead of 33 to 37%, and up to 16 bits instead of 8. Channels that are alike, cylinders in air and images with a phase keep their hits and bits (108 solves). A ball in air, in chunks, had 1% of hits and now has almost none.

**Open.** Other axes, and interleaved channels, are still measured only over all locations. Two channels interleaved in the rows of an image left the faint one 39% off. In flat vectors, 36 solves stayed within 1%.

**Tests.** `test_a_channel_that_is_faint_at_one_location_keeps_its_course`, with an expected failure for interleaved rows.
