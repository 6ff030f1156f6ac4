---
summary: How `try_lamino` finds the tilt of small and faint scans
status: stands
release: 0.1.0
---

# Finding the tilt of small and faint scans

## The problem

Ranked by [pairs of views](misfit-without-a-solve.md), the tilt was within 0.2° on 157 of the 179
tilted scans among varied scans 0 to 199, and nine misses had no warning. The aim is 95%. Ranking
the same scans without noise or faults sorted the misses into three kinds.

| Kind | Scans | Without noise | Cramér-Rao bound (`experiments/scans/tilt_bound.py`) |
|---|---|---|---|
| Bias: a wide sample, a short detector and a steep tilt | 8, 13, 14, 120 | 0.2° to 0.8° too small | 0.02° or less |
| Noise that a better method could avoid | 11, 22, 39, 97, 177, 181 and others | within 0.06° | 0.01° to 0.07° |
| A faint disc in which almost nothing moves | 2, 19, 80, 126, 136 | within 0.07° | 0.23° to 6.4° |

The bound is for the part of the views that moves, and takes the sample as known. So no comparison
of views can settle the third kind, which is 3% of the scans.

## Options

Another tilt is exactly a vertical stretch of every view, with a rescaled depth. So any term that
follows the energy's size, and not the features' places, is a bias. Most options failed on that.

| On about 30 of the hardest scans | Within 0.2° |
|---|---|
| The misfit of a linear solve in the true slab, with a prior from the views' spectrum | 8 of 32 |
| The same solve's residual against the stretch of its own projections | 14 of 32 |
| Two half volumes, correlated over all voxels | 13 of 27 |
| with weights by depth | 17 of 27 |
| and by radius | 22 of 27 |
| with weights by depth, and the noise's energy taken out of the denominator | 22 of 27 |

I expected the solve to win, as it is the likelihood. It cured the first kind, but fitted noise
changes with the tilt, and drew faint scans degrees away. `experiments/scans/tilt_by_solving.py` is the
older solve with TV, which fails too. The halves have independent noise, so their product has no
such term. They were chosen, with both weights and the noise taken out. They average all views of a
frequency, where a pair takes two, and leave out the air. Rings go with the mean view.

I had also taken a window for necessary. Dropping even a narrow one took scan 14's error from 0.30° to
0.17°, and only one of 23 scans got worse by more than 0.05°. These changed little or did harm: weighting pixels by
their photons, noise that varies across the detector, fading the ends of an arc, a wider grid, a
lower band, and fitting each view's share of the mean view.

A tilt costs three backprojections, so 13 tilts are compared and the candidates' misfits are read
from a spline. A copy over 192 pixels is ranked by pairs first, and by binned halves only if the pairs are unsure.

## The rim

A round plate on the axis stands still, and its faces are ellipses. Fitting its shadow to the mean
view gives 0.1° to 0.6° on the third kind. It was up to 2° wrong where dense structure lies near the rim,
so it counts only if the halves are unsure and don't contradict it. The wall's slope and bulge are
fitted, and a lens is refused, since it would fit any tilt. The simulated plates are perfectly round
and centred, so the rim will help real scans less. It shows no sign, and alone always has a warning.

## The uncertainty

Twelve wedges of the volume each pull the best tilt their own way, which gives its standard error.
They can't show what they have in common, so two terms are added: one for the detector's edges,
whose size was set on scans 0 to 199, and one for an axis near the edge. The trial warns above 0.1°.

The first version had 173 of the 179, but only 201 of 214 on scans 3000 to 3239. Two of those
misses had an axis near the edge, where the views' own axis was 0.1 columns off and passed for 0.2°
and 0.4° of tilt. A given axis is now kept if the views' is within 0.2 columns. Solving for both together
is not built. The [figures](../../../docs/performance/geometry.md#the-tilt) are from scans used for nothing else.
On those, pairs alone had 168 of 191, and 12 misses without a warning.
