---
topic: Bugs
summary: At steep tilts the projector read frequencies beyond the grid's band
---
# The projector aliased at steep tilts

**Symptom.** At -85°, `forward` was 1.3e-3 from the line integrals of blobs that were 2e-5 off at 20°. Blobs with a standard deviation of one voxel were up to 3.8% off.

**Cause.** A plane's lines pass the origin at `kv sin(tilt)`, so their ends reach up to `√2 π`. Where `kX` or `kY` is beyond π, the grid repeats a lower frequency,
down to `0.59 π`, at which a smooth volume still has content.

**Fix.** `forward`, `adjoint` and the kernels of `normal` leave out those samples (`Planes.aliased`). Over 300 random geometries the worst error fell from 1.4e-3 to 1e-5
for blobs of 1.6 voxels, and from 3.8% to 0.7% for blobs of one. `recon`'s solver keeps the samples, so its volumes are unchanged. What it would gain without them is not measured.

**Tests.** In `tests/arrays/test_projector.py`, the limit on line integrals is now 1e-4. A ripple at 70° holds `normal` to the pair: with the aliases in its kernels it is about 1% off.
