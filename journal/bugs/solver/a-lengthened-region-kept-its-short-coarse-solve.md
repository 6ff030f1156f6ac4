---
summary: An approximate region that was begun with few iterations and lengthened stayed 24% off
status: fixed
release: 0.7.0
---
# A lengthened region kept its short coarse solve

**Found** by an independent test, which a model ran. A region was begun with 15 iterations and set to 80. It was 24.4% from the cropped whole volume, against 6.5% when begun with 80.

**Cause.** The coarse solve took the job's first length. Its shadow is part of the data term, and so outlasts any change of length.

**Fix.** The coarse solve has at least 80 iterations, as it already had after `--initial`, and an untilted scan's always has its 20. The lengthened region is 6.5% off too.

**Cost.** A quick look makes up to 80 iterations on a grid with an eighth of the voxels or fewer.

**Test.** `test_a_short_job_solves_the_exterior_fully_since_it_may_be_lengthened`.
