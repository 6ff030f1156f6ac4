---
summary: A noisy metal layer, a light region and a tiny sample all passed the first allow-list, and lost faint features by 13 to 47%
status: fixed
release: 0.7.0
---
# Noise and range together

**Found** by an independent test of [the allow-list](../../decisions/reuse/an-allow-list.md), which a model ran. Version 0.6.0 had the first two as well.

| Sample | A feature's change | Cause | Now solved exactly |
|---|---|---|---|
| A plate with one patterned layer, 400 times as dense, at 400 photons | 17%, and 15% in half floats | Noise and range were each limited and tested alone. A thin layer's range along rays is a twentieth of that in density | If the noise over the peak, times the range, exceeds 0.2 |
| A `--region` of a light part inside a dense frame | 20% | The allowance follows the whole grid's 99th percentile | Under any `--region` |
| A rod that fills under 1% of the volume | 47% | Its 99th percentile is that of air | If a sample with gaps would fill under 1.5% as one compact body |

**The limit of 0.2** comes from 24 solves of such layers, 256²×64 at 20°:

| Noise times range | Worst spot, foreseen |
|---|---|
| 0.18 to 0.2 | 3 to 7% |
| 0.23 to 0.4 | 5 to 8% |
| 0.42 and more | 11 to 28% |

Chips at 10,000 photons have 0.09 to 0.13, tissue 0.10 and particles 0.16. Rods that filled 0.6% foresaw 209%, and ones that filled 1.1% foresaw 0.2%. The estimate of the filling is close for a compact body, and too high for scattered or flat ones.

**Cost.** Chips under about 2,000 photons, the simulated boards with solder, and all regions lose the cache.

**Tests.** Two cases of `test_all_else_is_solved_exactly`, `test_a_region_is_exact_and_so_is_a_gpu_on_one_machine`, and the jobs "noisy" and "grains in air" at the new edges.
