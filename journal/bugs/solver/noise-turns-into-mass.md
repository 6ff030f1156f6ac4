---
summary: A noisy scan's volume has a haze in the air and too high a mean
status: fixed
release: 0.6.0
---

# Noise turns into mass

- **Found by:** an independent review, run by a model. Mended, but for the streaks of a pin.
- **Cause:** We had blamed the floor alone. But the logarithm of N photons is also 1/(2N) too high on average, and that is the larger part.

These are a chip's mean densities over the true one, at 25 photons and 64 pixels, with the volume's error in brackets. Grains and tissue are alike.

| Attenuation | The frames' own mean | The volume | Without the floor | With the floor's excess taken from the frames |
|---|---|---|---|---|
| 0.8 | 1.18 | 1.28 (0.59) | 1.14 (0.71) | 1.19 (0.58) |
| 0.2 | 1.61 | 2.02 (1.43) | 1.43 (2.09) | 1.69 (1.33) |
| 0.05 | 3.37 | 5.30 (4.80) | 2.64 (7.95) | 3.75 (4.12) |

- **What failed:** Leaving the floor out raises the error by 20 to 65%. Taking a uniform volume's shadow from the frames, until the masses agree, needs three more solves,
  and lowers the sample's own density from 0.97 to 0.85 of the truth at an attenuation of 0.2.
- **Half a photon before the logarithm**, with the true gain, makes the frames' mean right to within 5%. But the volume's mean only fell from 1.31 to 1.20, and for a fainter chip from 2.06 to 1.74:
  once the air is at zero, the floor lifts more of its noise. That was too little to change the frames of every stored noisy job for.
- **A floor on each slice's local mean**, in a NumPy copy of the solver, with unbiased frames. Over a Gaussian of 1, 2 and 4 voxels, the mean fell from 1.18 to 1.11, 1.06 and 1.03.
  But a third of the voxels were negative, and the error rose from 0.57 to 0.65, 0.68 and 0.69. So it is no better than `--allow-negative`, with 1.01 and 0.69.

## The logarithm's part is mended

Stored jobs keep their stored corrections, so that objection was void. A new job stores `photon` and `flat_bias` (`scans/log_bias.py`), if the bias is over 0.5% of its mean attenuation.
Other scans get no further pass over their frames. These are the frames' means over the true ones, at 128 pixels:

| Scan | Before | Now |
|---|---|---|
| Chips of attenuation 0.8, 0.2 and 0.05, at 25 photons, with 20 flats | 1.18, 1.62, 3.41 | 1.00, 1.00, 1.01 |
| The second with 2 flats, and with 1 | 1.38, 1.12 | 1.04, 1.00 |
| Binned, with 20, 2 and 1 | 1.16, 1.24, **0.08** | 1.00, 1.00, 1.03 |
| Behind a scintillator of 0.7 pixels; also binned | 1.11; 1.07 | 1.00; 1.04 |
| Tissue of attenuation 1 at 8 photons; of 3 at 25 | 1.15; 1.08 | 1.00; 0.98 |

The 0.08 was a fault that we hadn't known. The mean of a noisy flat's inverse is too large, and only several flats could show by how much. Now the pattern that distant views share shows it.

| Tried first | What went wrong |
|---|---|
| The noise from second differences along rows | Coarse grains in 16 views passed for noise. Second differences along both axes leave them out |
| Only those | They see a thirteenth of the noise behind a scintillator, which left 1.10. Two flats show all of it, capped by what neighbouring views show |
| Repairing empty pixels as before | They were filled, and then got half a photon too: dense tissue read 0.95. They are now measurements |

**Attenuations are not corrected unasked.** They may be phases, or have any scale, and half a photon would then cap them. `nearhit.solve` takes `photons=`.

## The floor's part: shape with the floor, level without it

After the solve, we hold the detail fixed, and fit a smooth field to the data by plain least squares (`lamino/solver/levels.py`). These are the mean over the truth, and the error, on unbiased frames of 64 pixels:

| | Chip 0.8, 25 photons | Chip 0.2, 25 photons | Tissue 0.3, 100 photons |
|---|---|---|---|
| The floor | 1.17, 0.55 | 1.67, 1.29 | 1.22, 0.60 |
| No floor | 0.99, 0.68 | 0.94, 2.02 | 1.01, 0.79 |
| No floor in the last iteration | 1.04, 0.57 | 1.17, 1.39 | 1.07, 0.62 |
| Nor in the last three | 0.97, 0.69 | 0.86, 2.09 | 0.98, 0.81 |
| Three plain gradient steps at the end | 1.00, 1.15 | 0.98, 3.89 | 1.02, 1.48 |
| A field with knots 4 voxels apart, 12 conjugate gradients | 0.98, 0.58 | 0.92, 1.45 | 1.00, 0.63 |
| Knots 8 apart, 4 steps | 0.99, 0.55 | 0.96, 1.25 | 1.01, 0.59 |
| **Knots 8 apart, 12 steps** (we take 10) | 0.98, 0.55 | 0.93, 1.25 | 1.00, 0.58 |

More steps give the sample its own density back: 0.88 of the truth with the floor, 0.86 after 4 steps and 0.93 after 12, for the second chip. The 0.93 of the mean there is the frames' own 0.95.

- **The price** is that air's voxels are partly negative. Nothing else lets noise average zero.
- **Only where it matters.** A window along z, which needs about ten planes, weighs the gradient against the data term. That gave the excess of all planes to 0.0001 in 11 of 12 scans, and 0.004 too much for an untilted layered chip.
  Those of 10,000 photons have 0.1 to 0.7%. Nothing is done up to 2%, and all from 4%: a step would let the cached and the exact volume fall on its two sides.
- **Cost.** On 384²×96 and three cores, the fit took 1.7 s of 18. With 32 planes, the check alone took 0.2 s of 16, and it now needs a third of them.
- **The field is added as rows are written.** Changing the volume in place would race with the last save, and an epoch that ended halfway would leave half a field.
- **Stored jobs are not levelled.** At first they were, and two of 0.3.0's then differed from that release's volumes by 0.2 and 9%. A new job now stores `fits_levels`.
- **The same bits on any team.** The knots' weights are dyadic, so doubles add the nodes' floats all but exactly, and the sums are rounded to floats.

**A wide sample gets one step.** With ten, a body beside a pin at the view's edge went from 1.05 to 1.22, and filtered noisy scans got up to a third more error. Later steps move mass to suit the filled margin, which is only an estimate.
These are 28 wide bodies with three pins each, under little tilt:

| Steps | 0 | **1** | 2 | 3 | 10 |
|---|---|---|---|---|---|
| Mean error of the density | 17% | 7% | 10% | 8% | 8% |
| Over 10% off | 19 | 3 | 10 | 7 | 8 |

**An approximate region gets none.** Its exterior is solved with the floor, and that shadow is taken from its data. Fitting to the rest took it 6.6% from the whole volume.

**The levels follow the frames, also where those are wrong.** Under flats that are 1% too dim, air now reads slightly negative, and the mean fell from 0.96 to 0.85, though the body rose from 0.96 to 0.99.
A tilted plate that noise hides at the detector's edges, and that so passes for one that fits, had 1.5 times its mean and now has 1.2, but its middle reads too low.

**It failed for a tilted pin's streaks.** Beside a pin of 700 times its density, at 20° and 120 views, a wide body went from 1.25 only to 1.19, with any spacing and up to 40 steps. The data doesn't contradict that mass:
the floor has moved it between slices, in the unmeasured cone. Eight last iterations without the floor gave 1.01, but for grains in air that cone is just what the floor gets right.
[That stays open](a-dense-part-spoils-a-wide-untilted-samples-density.md).

- **Tests:** `tests/scans/test_log_bias.py`, `tests/lamino/test_haze.py`, `tests/recon/volumes/test_levels.py`.
