---
summary: A sample in a plain matrix, or a real image with complex noise, gets no hits under `"plain-fista"`
status: fixed
release: 0.3.0
replaced: The detection, by [channels-are-declared](../../decisions/own-solver/channels-are-declared.md)
---

# A sample in a plain matrix, or a real image with complex noise, gets no hits under `"plain-fista"`

**Found by** an independent retest of the cache, run by a model. Both had 27 to 29 hits in 80 iterations, and now have none, as does a sample on a plain substrate. Answers are right.

**Cause.** Since [long axes](a-faint-channel-on-a-long-axis-drifted.md) and [complex parts](a-faint-imaginary-part-drifted.md) count, a plain slice or a part that holds only noise sets the cap on errors.

**What failed.** We tried a floor under `share_for_channels`, and ignoring a faintest channel whose kurtosis is that of noise (2.5 to 4). The solves are deblurrings of 100 iterations with `wrap`, without the cost rule. The first two columns are mean hits of 20 solves. The others are for 420 solves with a truly faint channel or part, most of them with another blur for each channel or a filter that mixes the parts.

| Rule | Matrix | Complex noise | Over 2% off | Worst |
|---|---|---|---|---|
| As it is | 13 | 0 | 3 | 2.2% |
| Floor of 0.03 | 15 | 10 | 6 | 2.7% |
| Floor of 0.1 | 31 | 31 | 45 | 47% |
| Floor of 0.3 | 38 | 37 | 93 | 133% |
| Kurtosis | 32 | 41 | 41 | 66% |
| No channels | 42 | 41 | 123 | 144% |

With the cost rule, a floor of 0.03 gives neither of the find's samples a hit. A faint texture can have the very statistics of noise, so an input's values can't tell the two apart.

**Open.** We keep the right answers. Measuring each blend's error in each channel might give both. That needs other keys, and we did not try it.

The same study found flat channels among 20 that still drift: 4 of 80 solves ended 2 to 4% off.

**Test.** `test_a_sample_with_mere_noise_in_some_slices_or_one_part_keeps_its_hits`, expected to fail.
