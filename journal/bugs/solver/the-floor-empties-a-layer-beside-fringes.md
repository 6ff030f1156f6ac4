---
summary: With the true slices, the floor at zero empties a plain layer beside strong phase fringes
status: open
release: 0.3.0
---

# With the true slices, the floor at zero empties a plain layer beside strong phase fringes

**Found by** the independent review of the journal, run by a model. **Only partly mended.**

**How it shows.** In `benchmarks.layered_scans` 74006, a coated foil, half of the voxels are zero, and the foil's slices have 0 to 4.7 times their density.
With `--allow-negative` they have 1.1 to 1.7 times. The misfits, 0.179 and 0.165, hardly differ.

**Cause.** A wide sample's views show the sum of the slices' levels, but not each level. Fringes make the coating's pores negative. The floor raises
that layer, and the solve takes the mass from other slices. Nothing in the data objects until those are empty. Only then does the volume hold more than the scan allows.

**Fix.** The pixels that give the misfit also give that excess. If a third of some slice is on the floor, and the sample is not sparse parts in air, then:

- at an excess of 7% and 0.35 of a pixel's noise, the run stops before the volume gets its name, and names `--allow-negative`;
- from 0.2 of the noise, it writes the volume with a notice.

The limits were chosen on 149 solves of wide samples. Ten stop, all with fringes or negative spots, and with some slice at 0 to 0.53 of its density.
Without fringes, the largest excess outside sparse samples was 0.23 of the noise.
Of 50 fresh wide scans (from 140000), 10 with fringes, one stopped and one got the notice. Both had fringes and wrong levels, and no other had a slice under 0.3 of its density.

Of 40 fresh scans of dense grains in air, none stopped and two got the notice. Of 72 cut plain shapes, one got it and one stopped (a hollow tube, 22113), both with fringes.

**Still open.** Scan 74006 has an excess of 3% and gets only the notice. Sound dense grains in air reach 3% too, and there the emptied slices are right.
Weaker fringes leave no sign: a plate with spots of ±4 times its density has a slice at 0.08 of its density, an excess of 2%, and no slice over 13% on the floor.
`--allow-negative` keeps such a layer, but gives all slices about the same level, so it is no true density either.

**Not kept.**

- Leaving the floor out. For grains in air it is what finds each slice's level: in scan 74072 the levels' error goes from 1.2 to 3.2 times the mass.
- A floor on each slice's local mean, in a NumPy copy of the solver. Over a Gaussian of 2 voxels, the emptied layer still had 0.08 of its density. Over 4 it had 0.68,
  but then over a third of a sound scan's voxels were negative, and its error was 10 to 22% larger, just as without a floor.
- The depth of the negative values in a solve without the floor. Noise gives up to 7 times the mass, and harmful fringes 1.2 to 3.
- A small solve during the examination, which would stop sooner. It was not built: binning a large scan removes fringes a few pixels wide.

**Cost.** The stop comes after the whole solve, and the next command is a new job.

**Tests.** `tests/recon/volumes/test_wide_densities.py`. `test_a_plain_layer_beside_strong_phase_fringes_is_not_emptied` in `tests/lamino/test_plate_density.py` is still expected to fail.

**Later.** An independent test, run by a model, found that only the first volume of a sweep was checked. Each is now (`test_each_volume_of_a_sweep_is_checked`).
The limits also follow the noise that neighbouring pixels share; six blurred noisy plates gave no false stop before that, and one a needless notice.

The stop also [lost the solve](the-floors-refusal-lost-the-solve.md), which has been mended.
