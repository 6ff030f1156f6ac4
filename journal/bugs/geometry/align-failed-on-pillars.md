---
summary: The volume that views are aligned to goes on through the frame's top and bottom
status: fixed
release: 0.5.0
---

# `--align` left a pillar's vertical jitter, or gave up on it

**Found by.** An independent test of scans and instruments, which a model ran.

**How it showed.** With faint grains it reported success and left all the vertical jitter. With plain grains, 8 of 10 scans stopped because their shifts didn't settle.

**Cause.** Misfits faded towards the frame's top and bottom, so the fitted volume did too. Those false slopes outweighed the grains, which shortened every step and misled the search for strays. A slab of some slices had false faces in the same way. The filter against lattices also cut the pillar's outline, and threw well-placed views sideways.

**Fix.** Under 5° of tilt the misfits go on into the unmeasured rows. An untilted model holds every row. A view that fits exactly without the filter, and twice as badly elsewhere, is no stray. About a tenth of the jitter now remains. A smaller ridge on the steps changed nothing.

**Test.** `tests/lamino/test_aligning_pillars.py`, and `tests/recon/volumes/test_options_together.py`.
