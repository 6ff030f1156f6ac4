---
summary: Most fringed scans got a poor volume without a word; light above the open beam, chosen in neighbouring views, now shows them without knowing the noise
status: open
release: 0.4.0
---
# Fringed scans passed in silence

**Found by** an independent test, run by a model, with its own projector: boards, meshes, foams and grains of 64 or 96 pixels, with Fresnel propagation. **Partly mended.**
Of 100 fringed scans, 6 were doubted, while others had errors of up to 62 times the sample.

**Cause.** [The misfit's check](../../decisions/job/doubtful-volumes.md) needs a misfit over 0.8 beyond the noise. A volume with a floor still fits the fringes' dark halves, so 0.5 to 0.8 is usual.
And the noise is known only from above.

| Tried, on those scans and 50 sound ones | Result |
|---|---|
| The mass that the floor adds | Noise adds as much: up to 300 times a faint, sound sample's |
| A spectrum that rises with frequency | Sound scans rise up to 1.9 times, and most poor ones no more |
| Negative values beyond the estimated noise | Sound scans reach 1.03 times it, and about 20 poor ones 1.4. But a beam whose stripes vibrate has such values too |
| **Pixels that are brightest in both neighbouring views, measured in the view between** | About 27 poor scans, and exactly 0 for every sound one, since that view's noise is independent of the choice |
| **Also following the middle slice's movement between views** | 10 more, all wide and tilted |

The mean view is taken out before choosing, or one flat's noise would choose (sound scans then read up to 0.05). Light that is still there a sixteenth of the scan away is taken off.
The limit, 0.15 of the darkest detail, is about where the error passes 1.

The 50 sound scans were also given 12 faults each: dim flats, stripes that drift, step, vibrate or swing, afterglow, smoothing and sharpening. One of those 600 was doubted,
under stripes of 2% that swing once in 40 views. The next read 0.07.

On 300 fresh scans, through `reconstruct`:

| Scans | Number | Doubted by the earlier checks | Only by this one | Stopped | Passed |
|---|---|---|---|---|---|
| Sound, at 25 to 30,000 photons | 100 | 1 | 0 | 6 | 93 |
| Fringed, error over 1 | 79 | 17 | 39 | 2 | 21 |
| Fringed, error under 1 | 30 | 0 | 2 (both 0.9) | 0 | 28 |
| Fringed, with less signal than noise | 91 | 0 | 8 | 19 | 64 |

**Still open.** Behind a body that absorbs, fringes stay under the open beam, and look like dense rims. Thick or untilted samples with few views move too far between views.
The sound scan that was doubted is a wide layer of grains at 25 photons, by the floor's check. The six stops are scans of almost pure noise behind a blur, taken for a negative sample.

[A later check](../../decisions/instruments/fringes-or-noise.md) finds about half of those, and the sound scans now pass.

**Tests.** `tests/scans/test_fringes.py`, `tests/recon/volumes/test_doubtful_volumes.py`.
