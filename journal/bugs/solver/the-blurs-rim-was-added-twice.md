---
summary: A job adds the blur's extra slices once, and its checks don't count them
status: fixed
release: 0.5.0
---

# The blur's rim was added twice

**Found by.** Following a lead from an independent test of [the rim](detector-blur-joined-the-frames-ends.md), which a model ran: a tall sample at 3° had gone from 28% to 35% off. That was not reproduced. With `--slices all`, six tall samples at 1° and 3° were 9 to 35% off, each better than without a rim (12 to 37%).

**How it showed.** A sound volume of 32 slices was doubted, since "39 of the 92 slices" were empty. It should have solved 62.

**Cause.** The nodes took the command's grid, rim included, for the slab, and added another rim. That thickness also switched off the check that the slab holds the sample. The check of the floor at zero counted the rim, which is empty by design.

**Fix.** All three leave the rim out.

**Test.** `tests/recon/volumes/test_options_together.py`.
