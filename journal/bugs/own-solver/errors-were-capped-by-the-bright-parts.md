---
summary: One cap, from the faintest part of each input, replaces the detectors of dim parts in users' solvers; it costs a bounded FISTA most of its hits
status: fixed
release: 0.5.0
replaced: Its search for the faintest part, by [be-told-the-detail](../../decisions/own-solver/be-told-the-detail.md)
---

# Errors were capped by the bright parts

**Found by** an independent test of 0.4.0, which a model ran. A light part beside a dense one under a bound was a known issue.

## How it showed

Truly declared solvers ended far over the limit of 2% in a light part, without an error.

| Where | Off by up to | Cause |
|---|---|---|
| A light location, through `SplitOperator.keys` or with `watch=False` | 369% | Those skipped the measurement, and the second had wider gates |
| A faint channel under `"fixed-step"` | 73% | `channels=` was dropped |
| An imaginary part of 1e-5 | 1,023% | It was taken for rounding, although declared |
| A light slice or strip | 109% | Dim parts counted only from 40% of the values |
| A light quarter, with little air | 18% | The rule for bounds began at 30% of zeros |
| A faint channel with cross-talk | 4.6% | The leak passed for its structure |
| A step that differs by frequency | 5.5% | It amplifies rounding, which any hit changes |

The common cause: the cap was a share of the input's norm, and was lowered only when a detector fired on a sample of the values.

## The fix

`cache/keys/parts.py` reads every value of each computed input, and finds the level of its faintest part. `cache/policy/result_errors.py` caps the errors of every declared solver by that, at every entry point.
The detectors of contrast, bulk, haze and channels are gone.

Three things can't be seen in the values, and have their own terms:

- **A part that a bound holds down.** Any held values now lower the cap, not only many zeros.
- **A long step.** Times `t²`, a plain FISTA's results change by at least 6.5 norms for each step. With the step by frequency it was 0.06, so the ratio measures the step.
- **An L1 prior.** In long solves, one last bit moved a faint part with both signs by 1 to 28%. Such inputs get no near hits.

Gains are remembered from miss to miss, since one of 0.01 among others of 0.6 let a hit spoil a pocket by 7.6%.
Hits begin later, so a location whose errors are over eight times the cap rests, and keeps its loss budget for then.

## Measurements

`python -m benchmarks.reuse.light_parts --solves 1500 --seed 500000` draws samples, parts, ratios, operators, priors, layouts and entry points. Other seeds chose the constants, and near misses under a bound were made finer afterwards.

| Solver | Solves with a light part | Off course: 0.4.0 | Now | Worst now | Hits without a light part: 0.4.0 | Now |
|---|---|---|---|---|---|---|
| FISTA | 708 | 124 | 1 | 4.0% | 29% | 13% |
| ISTA | 170 | 1 | 0 | 0.17% | 43% | 34% |
| ADMM | 156 | 3 | 0 | 0.28% | 29% | 16% |
| Primal-dual with TV | 186 | 3 | 0 | 0.18% | 34% | 9% |

`benchmarks.reuse.bright_parts --large-parts --solves 200 --seed 70000` has none of 600 off course, and at worst 0.6%.

## Cost

Hits without stepping aside. All but the plates are bounded at zero, and only the marked ones have noise.

| Load | FISTA: 0.4.0 | Now | ISTA: 0.4.0 | Now |
|---|---|---|---|---|
| Four discs of 64 pixels in air, 120 views | 31% | 6% | 30% | 9% |
| One of 128 pixels | 31% | 12% | 54% | 6% |
| The same, with noise | 34% | 16% | 50% | 26% |
| A plate, 240 views | 56% | 39% | 52% | 51% |
| A blurred plate | 38% | 25% | 29% | 26% |
| Blurred grains, half of the pixels seen | 44% | 0% | 45% | 27% |
| Discs of 256 pixels in much air | 36% | 0% | 57% | 0% |
| The examples' radial scan | 50% | 11% | 59% | 49% |
| A chip in laminography | 32% | 0% | 38% | 34% |

| `benchmarks.reuse.families --quick --seeds 401 402` | 0.4.0 | Now |
|---|---|---|
| FISTA, with and without `iterations=` | 26%, 21% | 12%, 8% |
| SigPy's FISTA | 30%, 26% | 13%, 9% |
| ISTA | 26% | 26% |
| SIRT | 37% | 36% |
| Primal-dual | 27% | 21% |
| ADMM with inner gradient steps | 29% | 18% |
| Linearized ADMM | 25% | 24% |

A bounded FISTA loses most: under a blur or a ramp filter it gets no hits at all. Where about a tenth of the calls hit, the cache pays only for calls of some tens of milliseconds, and steps aside for shorter ones.
On a busy machine, measuring takes 0.3 ms and 10 to 14 ns a value at each stored miss, outside the lookup's deadline. Every FISTA's blends now get the correction of their energy, and its inner products.

| Floor on hits that was lowered | Before | After |
|---|---|---|
| Families of FISTA, with and without `iterations=` | 26%, 22% | 10%, 2% |
| A plain sample in 45 views | 45% | 15% |
| A light rim in few views | 10% | none |
| Discs in air | 45%, 40% | none; 4% with noise |
| A chip: `wrap` or blends, `blend=False`, and on a budget | 30%, 5%, 25% | none; without its bound 20%, none, 20% |
| Like channels, or one faint location, under a blur | 10% | none; 10% without the bound |
| A slice of mere noise, a plain substrate, or a channel that is faint at one location | 5–20% | none, since they are light parts |
| Split operators: bright values, and over nodes | 20%, 7% | 2%, 3% |
| Dim chunks | 25% | 20% |
| The reconstruction's solver through a split operator with `watch=False` | 50%, and 10% for a plate | none |
| Examples: PyProximal, laminography, split | 40, 30, 450 hits | 10, 6, 200 hits |

The two MPI examples now have noise in their data. Without it the split one got 3 hits of 1,200 on three ranks.
Tests of other mechanisms, which need many hits, lift the cap with the fixture `no_faint_part`.

## What failed

| Attempt | Result |
|---|---|
| Measuring each part's own error at every miss, in place of the whole error against the faintest part | The same hits for the same failures, at several more passes |
| Taking runs at a bound at face value | Haze then has a level of 1e-4 or less, and hidden parts still passed |
| A hidden level that is a share of the shown one | Safe, but no hits on flat phantoms in air |
| Twice the hidden level | 8 to 10 of 600 to 900 bounded solves off course, for four or five points of hits |
| More error late and less early; no hits at the end; none in a row | No better |
| No hits in the first 30 iterations of long solves | No safer |

## Gaps in the first version

A second independent test, which a model ran, found these after the measurements above. The loads in the table of costs lost at most one point of hits.

| Off by | Where | Fix |
|---|---|---|
| 11% | A light seam under eight values wide | Three small neighbours of one sign count as a part |
| 10% | A complex input at a phase of −45°, whose parts were added and cancelled | It is measured aslant to its own main phase |
| 4% | Mixed channels that are a split operator's locations | With `channels=0`, the faintest caps them all |

## Narrow plain parts, and steps that differ by pixel

- **Weak contrast in a bright seam** ended 2.2% off, since every run of eight reaches out of it. Squares of two by two values now count too, at any offset. They also show a light seam, so the rule of three small neighbours is gone.
  None of 600 drawn solves with a slanted or curved seam is off course. Squares with equal corners had to be left out, or haze above a bound ended all hits. The test is `test_a_narrow_plain_seam_shows`.
- **A step that makes up for weights of 1e-5** amplified rounding to 9%, as an independent test by a model found. The inputs are even, but the results show the weak pixels. Their weakest runs now count in the limit on rounding, so such a solve in single precision gets no near hits.
  A retest by a model found that the first near miss still passed, and left 5%: results that travelled whole had no known size to compare with. They have now.
  The test is `test_a_step_that_makes_up_for_weak_pixels_keeps_its_course`.

The rule for an L1 prior has given way to [a horizon](a-threshold-amplified-early-hits.md), which also keeps parts that are over 10,000 times lighter.

## Still open

- [A light slice whose planes no client sees together](planes-hid-a-light-slice.md).
- A light part that the bound holds at zero gives the same calls as air. The cap for it is measured, not proved.
- A part shows for certain only if it holds six runs or squares. A flat vector's axes are inferred.

**Tests:** `tests/cache/test_light_parts.py` and `test_parts.py`, and the former expected failures in `test_bright_parts.py`.
