---
summary: At steep tilts the projector read frequencies beyond the grid's band
status: fixed
release: 0.4.0
---
# The projector aliased at steep tilts

**Symptom.** At -85°, `forward` was 1.3e-3 from the line integrals of blobs that were 2e-5 off at 20°. Blobs with a standard deviation of one voxel were up to 3.8% off.

**Cause.** A plane's lines pass the origin at `kv sin(tilt)`, so their ends reach up to `√2 π`. Where `kX` or `kY` is beyond π, the grid repeats a lower frequency,
down to `0.59 π`, at which a smooth volume still has content.

**Fix.** `forward`, `adjoint` and the kernels of `normal` leave out those samples (`Planes.aliased`). Over 300 random geometries the worst error fell from 1.4e-3 to 1e-5
for blobs of 1.6 voxels, and from 3.8% to 0.7% for blobs of one. `recon`'s solver keeps the samples, so its volumes are unchanged.

**What the solver would gain.** We solved scans of 64 pixels and 128 views both ways, for 40 iterations. These are the errors against the true volume, with the samples and without:

| Tilt | Chip | Balls | Tissue | Blobs of one voxel, 48 pixels |
|---|---|---|---|---|
| 20° | 0.1840, 0.1840 | 0.1999, 0.2000 | 0.1634, 0.1634 | |
| 45° | 0.3285, 0.3286 | 0.2918, 0.2918 | 0.2349, 0.2349 | 0.1078, 0.1079 |
| 60° | 0.4121, 0.4118 | 0.3027, 0.3010 | 0.2570, 0.2569 | |
| 75° | 0.4886, 0.4850 | 0.4769, 0.4713 | 0.2853, 0.2855 | 0.5434, 0.5432 |

The two volumes differ by up to 0.2% at 20°, 1.8% at 45° and 4.5% at 75°, but their errors by at most 1.2% of themselves, and their means by 0.07%.
So the solver stays as it is. `tests/lamino/test_steep_tilts.py` repeats the comparison.

**Tests.** In `tests/arrays/test_projector.py`, the limit on line integrals is now 1e-4. A ripple at 70° holds `normal` to the pair: with the aliases in its kernels it is about 1% off.
