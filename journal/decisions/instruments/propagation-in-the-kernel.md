---
summary: Paganin's filter stays before the logarithm; the linearised propagation inside the solver's kernel had up to six times its error
status: stands
release: 0.6.0
---

# Propagation in the kernel

Paganin's filter [draws on holders](../../bugs/screening/paganins-filter-drew-on-cropped-rows.md) beside a band of rows, and [its smooth noise](../../bugs/solver/filtered-noise-passed-for-a-wide-sample.md) passes for a wide sample.
Each fault has its rules. The detector's blur needs none, since the solver blurs its own projections. So we tried the same for fringes: the model's attenuations are multiplied by `H = 1 + L²k²`, and the frames stay as they are.

A NumPy FISTA ran 80 iterations on Fresnel-propagated scans of 64 pixels, each at the best of four TV weights. The misfit's weight matters, so we tried three. These are the volumes' errors:

| Sample, attenuation | δ/β | Photons | L | The filter | Kernel, weight 1/H² | Weight 1/H | Plain, as white noise asks |
|---|---|---|---|---|---|---|---|
| Chip, 0.02 | 100 | 30,000 | 2.8 | **0.15** | 0.21 | 0.26 | 0.56 |
| Chip, 0.3 | 100 | 30,000 | 2.8 | **0.44** | 0.57 | 0.57 | 0.75 |
| Chip, 0.3 | 10 | 300 | 0.6 | 0.29 | 0.29 | 0.32 | 0.33 |
| Grains, 0.02 | 100 | 300 | 2.8 | **0.31** | 0.37 | 0.48 | 0.78 |
| Grains, 0.3 | 100 | 30,000 | 2.8 | **0.35** | 0.43 | 0.44 | 0.75 |
| Tissue, 0.02 | 100 | 30,000 | 1.8 | 0.19 | 0.19 | 0.25 | 0.52 |
| Tissue, 0.3 | 30 | 3,000 | 2.6 | **0.14** | 0.23 | 0.27 | 0.81 |
| Tissue, 0.003 | 1,000 | 3,000 | 8.8 | **0.27** | 0.29 | 0.44 | 0.85 |
| Board, 0.1 | 300 | 30,000 | 4.8 | **0.45** | 0.76 | 0.68 | 0.81 |

The kernel won none, for two reasons:

- **The logarithm.** Fringes cancel in transmission, which the filter averages. Their logarithms don't: dark halves outweigh bright ones, and leave false mass.
- **The conditioning.** With plain weights the finest frequencies are `H²` times as stiff as the densities, which 80 iterations then don't reach. The weight `1/H²` mends that, but it is just the filter again, applied after the logarithm, with the same smooth noise and the same reach.

So the filter and its rules stay, and the operators are unchanged.
