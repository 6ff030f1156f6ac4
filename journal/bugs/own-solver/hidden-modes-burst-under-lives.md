---
summary: Truly declared gradient descent ended up to 3% off, since lives rested on the gain that the inputs had shown
status: fixed
release: 0.7.0
---

# Hidden modes burst under lives

**Found by** an independent test, which a model ran. On parallel-beam tomography of a sample with no mean, the broad modes grew tenfold in each life, and burst for 1 to 13 of 80 iterations. An operator that is strong in one spot changed features by 19%. Our sweeps judged only the last iterate, of samples with a large mean.

**Cause.** The limit on stability used the most that the function had amplified the solver's own steps, which can be far below its norm.

**Fix.** Each location's [norm is bounded](../../decisions/own-solver/measuring-the-norm.md) before its first life.

**Cost.** Three to ten calls for each location that hits, and shorter lives. The FISTA example fell from 51% of hits to 19%, and ISTA on its operator from 59% to 43%.

**Test.** `tests/cache/test_hidden_modes.py` judges every iterate.
