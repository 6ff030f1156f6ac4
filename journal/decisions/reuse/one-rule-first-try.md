---
summary: A first rule gave most scans over half their planes as hits, but spoilt faint contrast in hidden parts
status: replaced
release: 0.4.0
replaced: By [one-rule](one-rule.md)
---

# A first rule for hits and rounding

Commits 6a1945d and ae2fcce hold this rule, and 91bf329 [took it back](#why-it-was-taken-back). "Now" below means ae2fcce.
[The rule that followed](one-rule.md) keeps its leads, its limit from the step and its shades.

## The problem

The fixes for markers judged each iteration's volume by its histogram. They took a plain matrix for a faint sample and sparse grains for markers,
and a job that left the cache also stopped rounding. The drift benchmark never showed it, since all its samples were full of texture.
So the first step was `python -m benchmarks.reuse.scan_families`. These are one scan of each family at 512 pixels, through the command, over sockets:

| Family | Hits at 3bf9bc0 | Now | Bytes at 3bf9bc0 | Now |
|---|---|---|---|---|
| Textured (tissue) | 50% | 61% | 9.0% | 5.7% |
| Plain matrix | 0% | 52% | 24% | 9.1% |
| Regular chip | 4% | 58% | 19% | 6.3% |
| Sparse grains | 0% | 56% | 101% | 6.7% |
| Wide board | 7% | 55% | 104% | 6.5% |
| Low dose (grains at 41 photons) | 0% | 0% | 102% | 25% |
| High dose (particles) | 58% | 60% | 6.1% | 6.0% |
| Faint plate | 18% | 36% | 15% | 14% |
| Untilted (matrix) | 25% | 37% | 14% | 11% |
| Markers of 11 times the density | 0% | 63% | 24% | 5.5% |
| Markers of 3,000 times, untilted, 32 views | 0% | 0% | 101% | 50% |
| Measured tooth, 640 pixels, untilted | 0% | 36% | 101% | 9.8% |

## What each part gains

All of these are counts, on scans of 64 to 128 pixels.

| Part | Gain by itself |
|---|---|
| Rounding on every scan, with no hits | 12 to 13% of the exact solve's plane bytes on ordinary scans, even with steps twice as fine as those chosen. So it is most of the saving. Hits halve what is left. |
| Hits without the histogram's gates | The table above |
| A lead on each answer | On faint plates, leading by all of the lag left 0.6 of the contrast error that half of it did, and 0.4 of that of a quarter. Each quarter costs 1 to 2 points of hits. |
| Weighting a result's error by its age | Under half the mean drift over the sample, for 2 points |
| Counting only the straight part of the step | Untilted and streamed, a fifth of the worst drift and 15% fewer bytes, for 2 points |

The lead is three quarters of the lag where stability limits the hits, and all of it where the faintest part does. It is one more product in the owner's
answer, and the table of what is owed takes it back, so it needs no memory.

## What the second term should follow

**The noise** was the first design: `min(0.15 × step, 0.15 × noise × T / t)`. It had looked safe beside markers at 10⁷ photons. At 10⁴ to 10⁵, and on crowded small scans,
it changed contrasts by 20 to 75%, and its rounding alone by up to 86%. Such a feature is up to 300 times under TV's threshold. What is measured as its contrast is a streak,
up to 180 times the true value and sometimes near zero. So any error of a fixed share of the noise fails on some seeds. The floor at zero keeps those errors:
solving the second half exactly changed little, while solving the first 20 iterations exactly cut some of them tenfold.

So the limit must follow the lightest matter, and be known before the first step. The volume can't show that in time, which is why the old gates restarted.
**The projections can.** A body far under one pixel's noise stands out by 10 to 100 standard deviations in the mean of the rays that miss the markers.
`lamino/solver/shades.py` measures that on the survey's 16 views, in 0.1 s at 1,024 pixels.

Each further figure in `engine/error_limits.py` answers a failure on fresh seeds:

| Failure | Contrast | Remedy |
|---|---|---|
| Markers of 10,000 times, in a body that the noise hides even in that mean | 115% | Take a body that could be hidden to be there |
| Small markers of 30 to 100 times, whose shade is only 7 to 19 times the faintest | 34% | Also compare the densest shade with the median: at most 3.2 in ordinary samples, and mostly over 4 here |
| Crowded markers at 2,700 photons, where the body is under 4.5 standard deviations | 36% | Take the quantile over the whole outline |
| A plain disc whose only features are 0.15% of its density | 40% | A lower limit for a shadow without texture |
| Markers of 10 times, untilted, on 120° | 13% | A wide state if views are lacking |
| A wide board at 512 pixels, which had stayed under 1% at 128 | 9% | At most a fifth of a wide sample's usual shade counts, as a disc's rim gives |
| The measured tooth's air, which reads up to 0.8% of its densest shade | 12% of hits | A shade all around a large body is drift |
| A first form of that, which ignored all outside the body, on a dense substrate | 153% | Ignore only the level of the air itself |

That is more constants than one rule should need. They are at least all applied once, to figures that a test can state.

## What failed

- **Fixing each result's life at its miss,** so that the lead is exact: 2 points fewer hits and more drift than leading by the last life.
- **An exact ending.** Six exact iterations cost 3 points and changed faint contrast by a thirtieth.
- **A smaller lead for stiff planes only** traded hits for drift just as a smaller lead for all does.
- **Other dithers for the narrow dual,** by position, by hash or at random, and a dither for the volume. Single scans changed fourfold either way, and the mean error not at all.
- **A part's density from the sharpness of its shadow.** Large ordinary chips measured like markers of 30 times.
- **Refusing hits to stiff planes, or remembering high gains,** against ringing in untilted, streamed solves. That ringing passed for a step that is too long, and restarted 14 of 16 solves.
  Straightness ended most of it. A cached solve now also needs that sign three times in a row.
- **Half measures for grains.** With their hits cut from 50 to 22%, the hidden body's contrast was still 12 to 22% off.

## What is left

- **Grains in air get no hits where noise could hide a body** of 1/20,000 of their shade: two of five at 512 pixels and usual doses, and all at low doses. A drifting beam or a
  scintillator's blur can pass for that body, so measured grains will seldom hit. The two kinds of scan are then the same data. Only being told, or a limit on contrast that
  leaves out features which the scan can't show, would part them.
- **Contrast has a long tail.** The last four rounds, of 440 to 470 fresh scans each, had three, none, two and none off course. The limits were tightened after each failure,
  and the last round still reached 9.3%, so more seeds will find more.
  Unresolved features beside markers of 10 to 70 times come closest. Markers were tried on many seeds only at 128 pixels.
- Beside markers of 1,000 times or more, about a third of the bytes travel, and contrasts change by under 3%. Bits for each plane, and not for each plan, might save some.
- A nearly plain body has a wide state, and a wholly plain one few hits.
- `Gates()` and `share_of_cap` still have the settings that `recon` used, for split operators that aren't watched.

## Why it was taken back

A model that had not written the rule aimed 284 scans from its own projector at the rule's assumptions, mostly at 96 pixels. Drift stayed under 0.27%, and under 0.64% over the sample.
But contrast changed by over 10% in 66 scans, and in 9 of the 76 whose features the exact solve all shows. These were confirmed at 256 pixels, through the command, with default settings:

| Sample | Change of contrast | At 3bf9bc0 |
|---|---|---|
| A slab with one textured and one plain layer, untilted | 6.6, 8.3, 17, 20 and 33% | 0.0% |
| The same at 20° | 45%, partly a streak | 0.0% |
| A closed shell, with contents of 1/300 of its density | 6.1 and 22% | 0.0% |
| Slab and shell, on three nodes over sockets | 30 and 45% | Not run |

All had 7 million photons or more, and features of at most 0.33% of the slab's or shell's density. None of 72 marker scans failed.
The likely cause is that texture and the faintest shade are figures for the whole shadow. A plain or light part behind a solid, textured one shows in neither.

**Rounding on every scan is not safe by itself either.** With no hits, the untilted slab still changed by 10.7% and the shell by 54%. With hits and the finest rounding, the tilted slab changed by 22%.

So the projections alone can't set the limit, just as the noise alone can't. Untried: the smaller of the two. The noise term failed at 10⁴ to 10⁵ photons, and this one only at high doses.
The drift benchmark now has both kinds of scan. This rule was never timed.
