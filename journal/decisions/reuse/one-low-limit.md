---
summary: Every scan now has one low limit, a result is reused once, and the narrow state and late answers are gone, which leaves about a fifth of the planes hitting
status: stands
release: 0.5.0
replaced: Its limit on hits, by [turns](turns.md). That on rounding stands
---
# One low limit

The default was bold, and detectors tried to find the samples that couldn't bear it. [Each new sample slipped past them](../../bugs/reuse/faint-features-that-no-detector-finds.md).
Now every scan is taken to have faint features in a plain or light part, and the survey can only lower the limit.

**E** is the root mean square change of a sample's features, in percent of a quarter of their true contrast. The grids are 320²×32, and the figures single runs.

## How low

With 0.4.0's weights, a wide state, and one limit as a share of the densest shade:

| Limit | A wide plate's half of 2%: worst feature | Its hits | An ordinary chip's hits |
|---|---|---|---|
| As in 0.4.0 | 89% | 57% | 52% |
| 0.01 | 20% | 46% | 32% |
| 0.003 | 10% | 34% | 16% |
| 0.001 | 3.7% | 21% | 0 |

So a limit alone takes the chip's hits before it makes the plate safe: a plain sample has short steps, and earns hits that it can't afford.
Forcing hits on bands of planes and of iterations showed where the error comes from.

| Finding | What was done |
|---|---|
| The lowest quarter of the planes rings, with errors of thousands of percent | Planes with under 6 waves across the slab never hit, up to 40% of all |
| Iterations 8 to 24 give more error than any later twenty | None of the first 24 hits |
| A second hit in a row adds 5 to 7 points of hits, and makes E three to five times as large | A result is reused once |
| Rounding at 0.001 is as good as at 0.0003, for a sixth fewer bytes | One detail of 0.001 serves hits and rounding |
| The latest answers that the rule allowed made the largest local change up to 15 times as large | No answer is applied late, so a solve no longer depends on timing |
| At 40 iterations E is as large as at 80, with half the hits | The detail falls with the square of the length |
| Without a tilt, 2 of 30 scans reached 10%. One did so without hits, and finer rounding left its E at 4 | Such scans are solved exactly by default |

A first setting, with 4.5 waves and a limit on hits 1.4 times as high, left 5 of 216 scans over 5%. [The figures](../../../docs/performance/reuse.md#faint-features) are from 216 others.

## What failed

- A lead of 0.46 or 0.54 of an iteration in place of 0.5 changed nothing.
- A later first hit and a heavier ending each trade hits for error at the same rate as the limit does.
- No reuse keeps 10% of every contrast. With features of 2 millionths of the dense part, one of six scans changed by 49%. It changed by 35% with no hits and the finest rounding,
  and its exact solve by 13% when the data term's last bits moved.

## What went

The measures of features, markers and fine noise, the guards of the narrow state, that state with its native code, 16-bit kernels and convolutions, and late answers.
Three findings of the survey remain, since dense markers and very light parts still need less than the default.

## Cost

On ordinary tilted scans hits fell from 48–58% to 14–26%, and bytes rose from 7–10% of the exact solve's to 18–27%. A cached job needs twice the memory, and its saves 64 bytes a voxel in place of 36.
On one machine the cache [gains nothing any more](../../../docs/performance/README.md#one-machine): the 1024²×256 chip takes 46.6 s, against 48.4 without it and 27.3 in 0.4.0.

| Floor or ceiling in the tests | Before | Now |
|---|---|---|
| Hits of the families at 128 pixels | 24 to 50% | 5 to 13% |
| Hits of whole jobs at 64 to 128 pixels | 45% | 11% |
| Hits at 40 to 70 iterations | 10 to 33% | 0 to 4% |
| Bytes between three nodes | 20% | 30% |
| Mean bits of a boundary row | 11 | 20 |
| Hits of noisy grains | 30% | no floor |
| Hits in `test_on_course.py` | 10 to 46% | 1 to 14%. The shell is an expected failure |
| Hits with the axis off the centre | 20% | 7% |
| Hits of the demo | 40% | 6% |
| Hits without the floor at zero | 40% | 8% |
| Hits in `test_planner.py` | counted from the start | counted from the first hit |
| Bytes in `test_on_course.py` | 12% | 42% |
| Bytes on a GPU's bus | 50% | 60% |
| Memory at which 2048²×512 on 16 nodes must stream | 2 GiB | 4 GiB |
| Threads for planes that `plan` gives a lone node in 1 GiB | 2 | 1 |

Some workloads changed too, so that they still have hits. A region's sweep runs 80 iterations, not 40. `test_offloaded_planes.py` tries three amounts of room.
Tests that force the cache on do so with 0.09, or through the environment. Brief tests of mechanics run under looser limits than users get (`hooks.hit_early`), with their old bounds on accuracy.
The large scan of the promises' tests, with 24 iterations, now has no hits in its solver.
