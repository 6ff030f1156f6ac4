---
summary: Steps between tiles were measured against the densest overlap, so those of 90% passed.
release: 0.7.0
status: fixed
---

# A dense overlap hid steps elsewhere

**Found by** an independent test, which a model ran. With solder under one overlap, tiles elsewhere were joined although they differed by 20 to 90%.

**Cause.** The limit was a share of the densest overlap. One relative tile also switched the check off for all.

**Fix.** Each overlap is judged by its own density, unless one of its own two tiles is relative.

**Cost.** None was seen: in 56 overlaps of sound tiles, some nearly empty, the largest step was 3%.

**A bug that this fix bred,** found by an independent test, which a model ran. An overlap of a few grains in air was refused for a step of 18%. Air reads a little of the matter elsewhere in its tile, and the step was 2% of that tile's density.
A step now counts only if it also shows with each voxel weighted by its matter (0.5% there, and 18 and 33% for the true steps), or beside the tiles' own densities. The weighted step alone would let a bead in the overlap hide a light plate's.

**Test.** `tests/mosaic/test_joining.py`.
