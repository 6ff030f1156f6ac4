---
summary: A backprojection took the steps of a coarsely sampled sector for holes
status: fixed
release: 0.3.0
---

# A backprojection took the steps of a coarsely sampled sector for holes

**Found by** the independent test of scans, run by a model. With steps of 0.2° over one quarter turn and 2° over the next, the volume was 41% from the truth,
against 14% without the extra views. Trial slices share the weights.

**Cause.** Any step over four times the 90th percentile of all steps was a hole, which no view stands for. The fine sector sets that percentile.

**Fix.** Such a step is a hole only if it is also over four times the fourth widest step near it. A first idea, to compare with its two
neighbours, would have given a stray view in a missing wedge the weight of the whole wedge.

The independent test of this fix, run by a model, found that three reference frames 45° apart then passed as a sampling, and streaked the volume. Steps over 21° never do now.

**Cost.** None.

**Test.** `tests/lamino/test_angle_weights.py`.
