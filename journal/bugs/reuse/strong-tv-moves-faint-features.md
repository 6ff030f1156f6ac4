---
summary: Under TV weights over 1, a cached solve changed faint features by up to 35%, so such jobs are solved exactly
status: fixed
release: 0.5.0
---

# Strong TV moves faint features

- **Found by:** an independent test of [the one low limit](../../decisions/reuse/one-low-limit.md), which a model ran.
- **How it showed:** At `--tv-weight 10`, 200 photons and 160 iterations, 1 to 3 of 100 features of 300 millionths changed by over 10%, in each of six scans. The worst changed by 35%, against 4.2% at weight 1.

**Causes.** There are two, and TV flattens the features against which both are judged.

1. The 16 bits of TV's dual turn any difference into a noise that grows with the weight. In a NumPy copy of the solver, a last bit of the data term moved means of 3³ voxels by 7, 32 and 110 millionths
   at weights 1, 3 and 10. With a dual of floats it moved them by under 0.4 at each.
2. The errors of hits grow too, and from a far lower weight than we had guessed.

The worst change of contrast, for features of 300 millionths beside beads, at 6° and 128 pixels. Each cell has 5 to 20 scans, of 25 to a million photons:

| Weight | The usual limit | The limit over the weight | Over its square | No hits, finest rounding |
|---|---|---|---|---|
| 1 | 5.5% | | | 2.3% |
| 1.3 | | 17% | 21% | |
| 2 | 17% | 22% | 9.7% | 8.6% |
| 3 | 17% | 13% | 3.9%, with under 3% of hits | 7.2% |

**Fix.** A new job with any weight over 1 is solved exactly, under any tolerance, and says so (`engine/payoff.py`). So is `solve`.
At weights of up to 1, the worst change among about 100 scans with features of over 50 millionths was 6.6%.

**What failed.**

- A lower limit, as in the table: it is safe only once the hits are gone, and it does nothing for the first cause.
- Solving exactly only where the weight times the noise is over 5% of the peak. Scans under that changed by 17%.
- A dual of floats was not built into the solver. It mends only the first cause, and takes the state from 14 to 20 bytes a voxel.

**Cost.** Such jobs have no hits, and send four times the bytes between machines. On one machine they are no slower. A stored job goes on as it began.

**Tests.** `test_they_keep_it_in_a_noisy_scan_under_any_usual_weight`, which now goes through `solve`, and `test_so_is_one_with_strong_tv_under_any_tolerance`.

**A low weighting does the same.** An independent tester, a model, solved a plain disc of 256²×48 at a weighting of 0 over sockets. After 160 iterations 11 of 40 features of 300 millionths were over 10% off, and the worst 21%.
Frames changed in their last bit moved the exact solve's by 13%, so no finer rounding could help. So did a TV weight of 0 (13%, and 26% from the last bit), and the default weight in a scan whose noise was 0.6 of its peak (19% after 200 iterations, and 12%).
All three are now solved exactly: a weighting under the default, a weight under 0.1, and a weight times noise over peak above 0.1.
A first limit of 0.2 was too high: at 0.18, 200 iterations gave 13%.

**Long solves.** In 400 iterations of a scan with 1,000 photons, rounding changed 8 of 40 features by up to 14%, where the last bit gave 2%. Its errors add up.
The step now falls with the square of the iteration beyond 80, in place of its root. A power of 1.5 already took the estimate for the worst spot from 17% to 5%.
