---
summary: Frames of 1e-22 and less were solved without TV, or not at all, and are now refused
status: fixed
release: 0.5.0
---
# Tiny frames lost their TV

**Found by** an independent test, run by a model. Frames scaled by 1e-24 gave the volume of weight 0, which is 32% off. At 1e-33 a cached solve was over 100% off. Neither gave an error.

**Cause.** TV's native step took any weight under 1e-25 for none. Further down, the narrow state's units left single precision too.

**Fix.** TV now works down to a weight of 1e-33, where its own factors stop being normal floats, and the GPU stops at the same weight.
`recon` and `solve` refuse a scan whose attenuations stay under 1e-20, and say to scale it. Above that, a weight that TV drops is under the volume's own rounding.

Scaling the data term by a power of two would have served any scale. It was not done, since saves, previews, starting volumes and the misfit would all have to carry the factor.

**Tests:** `test_the_volume_scales_with_tiny_frames` and `test_frames_too_small_for_single_precision_are_refused`.
