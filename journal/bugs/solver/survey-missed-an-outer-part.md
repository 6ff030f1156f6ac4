---
summary: An offset scan lost a part that none of 16 views had on the edge
status: fixed
release: 0.5.0
---
# The survey missed a part that left the view

**Found by** an independent test of reading scans, which a model ran.

**How it showed.** An offset scan of two pillars gave a volume of 128 voxels without the outer one. Turned by 8°, the sample gave 206 voxels and both.

**Cause.** Only the edges of 16 views decided whether the sample fits.

**Fix.** A sample that fits absorbs as much in every view. The four largest steps between the surveyed views are bisected by angle, which ends at a view with the part on the edge, and those views' edges count too. `recon` and the solvers of arrays share this. A stored job that missed such a part stops.

**Cost.** Unless both sides already cut the shadow, up to 2 + 4 log₂(views / 16) more frames are read.

**Tests.** `tests/lamino/test_crossings.py` and `tests/recon/test_earlier_solves.py`.
