---
summary: A solve is approximated only within listed ranges, each reached by a real job's test and searched at its edges; all else is exact
status: stands
release: 0.7.0
---
# An allow-list

**The problem.** The rule listed what was known to be unsafe, and each independent search found something that it lacked. The last found [a blur](../../bugs/reuse/long-or-blurred-solves-moved-faint-features.md) and [a bundle of wires](../../bugs/reuse/merged-shadows-passed-for-a-body.md).

**The design.** `engine/coverage.py` has a span for every field of the problem and every measure of the sample, or lists the field as covered at any value. A field on neither side makes jobs exact, and fails a test. So does a measure that is NaN.
`tests/engine/test_coverage.py` runs a real job at the end of each span, and fails if a span reaches further than those jobs do.

## How the spans were found

Each solve ran in one process, with the cache forced on and [the levels mended](../../bugs/reuse/the-levels-read-rounded-planes.md). *Foreseen* is the largest change that its errors would make to a feature of 0.03% at any plain spot.
Where that passed 6%, 150 features were put on the worst spots and *measured*. Grids were 128 to 256 wide, and for tiny grains 384 or 512.

| Search | Solves | Median | Worst foreseen | Worst measured | What followed |
|---|---|---|---|---|---|
| Samples up to 3,000 times their plate's density | 203 | 1.1% | 5% | | The limits on the range stay |
| One to three unusual options | 254 | 1.0% | 7%, under a blur | 7% | No blur, and only the default weighting |
| Tiny grains and pins | 24 | 1.9% | 5% | | |
| Half floats | 73 | 1.3% | 13%, without the floor at a range of 13 | 6% | They need the floor, and a range of 12 |
| Up to 400 iterations | 14 | | 3% | | At most 200 |
| 400 to 700 | 11 | | 8% | | |
| 700 to 1,200 | 12 | | 55% | 43% | |
| Noise with few views or short arcs | 120 | 2.4% | 16% | 9% | Such scans may have a fifth of the noise |
| Pins and grains in air | 50 | 1.3% | 15% | 9% | Finer rounding beside any gaps |
| Fresh seeds within the spans so far, all edges combined | 244 | 1.5% | 7% | 5% | |
| The same in air | 24 | 0.9% | 3% | | |
| The same, with spots in air counted too | 173 | | 18% and 17% without a tilt; 8 and 9% in noise without the floor | | A tilt of at least 5°, even under `--cache on`. Without the floor, a fifth of the noise |
| The same, with new seeds | 169 | | 19% on a disk and 41% in half floats, beside three pins seen in 43 views. Between machines, 20% | | No few views or short arcs at any noise, and half floats need a view for every two columns |

`benchmarks/reuse/edges.py` is the last search, and [the manual](../../../docs/performance/reuse.md#at-the-edges-of-the-covered-ranges) has its result on the final spans.
Those pins' worst spots lay in air: in the plate they foresaw 2 to 6%, and with 96 views at most 6% anywhere.
Both untilted scans had dropped their debts, which we first blamed. But without a drop they foresaw 20% and 8%, and from the data term's last bit 4% and 6%.

## What was rejected

**The range from the solve.** Errors follow the densest voxel and the promise follows the 99th percentile, so we expected their ratio to predict the harm. Among pins and grains it didn't. Streaks raise the percentile, so the ratio hardly passed 170 at 256 pixels, and solves with ratios from 100 to 320 foresaw 1 to 6%.
A later test found [samples that it would have caught](../../bugs/reuse/noise-and-range-together.md), with ratios of 190 to 3,000, and so added three spans. But it would come too late, since the set-up is rounded before the first iteration. The allowance already follows the solve's own percentile.

**Every sample with gaps exact.** No scan rules out a body altogether, so that would take the cache from all grains. A limit of 0.003% of the densest shade would still take it from grains under 50,000 photons.
The limit is 0.2% of the mean shade. Ordinary grains have 0.05 to 0.15% at 10,000 photons, and sparse markers far more. A bundle of wires has as little as grains, and is caught by its merged shadow.

**Weightings up to 1** foresaw at most 5% in 36 solves. But they added to the blur's harm in the independent test, and few jobs use them.

## What it costs

| Newly exact | Time |
|---|---|
| `--detector-blur`, a `--weighting` over 0.5, a TV weight of 0.1 to 0.3, over 200 iterations, any `--region`, noisy uneven samples, tiny ones, few views, arcs under half a turn, noisy scans without the floor, `--cache on` under 5° of tilt, sparse markers, wire bundles, and grains under about 6,000 photons | Eight times the bytes between machines, which made the main job 3.6 times as long. On one machine, 1.15 times |
| On one machine only: fewer views than half the columns, `--allow-negative`, a tilt under 10°, over 120 iterations, a range of 12 to 14, and grains or a small sample in air | 1.15 times |

Simulated chips of 256 to 2,048 columns have ranges of 8.6 to 9.5, tissue 6 to 7.5, and wide sheets 4 to 6. They keep the cache everywhere. Particles, at 12 to 14, and ordinary grains keep it between machines.
