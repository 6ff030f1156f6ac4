---
summary: A true FISTA spoiled a faint channel along an axis of 17 or more
status: fixed
release: 0.3.0
replaced: The detection, by [channels-are-declared](../../decisions/own-solver/channels-are-declared.md)
---

# A true FISTA spoiled a faint channel along an axis of 17 or more

**Found by** an independent retest, run by a model: such a channel ended 3 to 47% off, without an error.

**Cause.** [Only short axes](a-faint-channel-drifted.md) were searched for channels. Hits then spoiled a nearly flat channel. And a split operator's near misses spoiled any dim one along the last axis, even with no hits, since 128 neighbouring values share one unit.

**Fix.** `keys/channels.py` measures 64 values at each index of an axis of 17 to 256. One whose values lie on a level limits hits, as along a short axis. One with under a quarter of a neighbour's structure makes rounding finer, up to 16 bits.

Of 216 fresh deblurrings with 17 to 40 channels, 54 had a channel over 2% off, the worst by 110%. Now none has, and the worst is 1.3%.

**What failed.**

- Counting every index, as along a short axis, cut the hits of a ball in air from 48 to 17%.
- Counting only those that differ sharply from a neighbour cut them to 22%, and left a spectrum that fades smoothly 68% off.
- Sending inputs with a dim channel whole doubled the bits for volumes with air, and cost up to a quarter of their hits.

**Cost.** Six kinds of volume under tomographic filters keep their hits to within two points, and five of them under a blur. The sixth is a ball on a plain background, whose outer slices are flat channels: from 45 to 29% of hits with `wrap`, and from 10% to none with a split operator. Near misses of volumes with air take about three bits more. `recon` is not affected.

**Open.** A dim channel with no level of its own passes for air. With another blur for each channel, 7 of 20 such solves ended 2 to 9% off. Axes over 256, and those of small channels, still count as space.

**Tests.** `tests/cache/test_channels.py`, with an expected failure for the channel that passes for air.
