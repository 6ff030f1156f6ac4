---
summary: A ceiling on the error that a hit leaves in the gradient
status: stands
release: 0.2.0
replaced: In `recon`, by [one-rule](one-rule.md)
---

# Ringing at the cap, and noisy faint plates

## The problem

Under default settings, particles in a sample 2.5 detectors wide, tilted by 45°, had a faint feature's
contrast 12.8% off at 256 pixels. The limit is 10%. A second seed of eight gave 10.4%. The drift
benchmark has one seed for each kind of scan, and mostly ran at 128 pixels, where 1 seed in 36 failed.

## The cause

| Seed 423, streamed | Hits | Drift | Contrast |
|---|---|---|---|
| Default | 61% | 0.25% | 12.8% |
| Stacked, so nothing is planned early | 64% | 0.30% | 9.4% |
| Wide state | 62% | 0.26% | 9.1% |
| At least 8 bits for a miss | 61% | 0.22% | 8.8% |
| All three | 64% | 0.27% | 9.3% |
| Narrow state and no hits | 0% | 0.03% | 0.6% |
| Exact, with noise of 1e-5 in the data term | | 0.01% | 0.0% |
| Half the allowance in iterations 0–20, 20–40, 40–60 or 60–80 | 58–60% | 0.19–0.25% | 9.8, 7.8, 7.6, 8.6% |

So it is the hits, throughout the solve. This solve ends unsettled: its last step is 0.34% of the
volume, against 0.07 to 0.15% for ordinary scans. From iteration 10 on its step is about the cap, which
is where the allowance is highest. Stale results make stiff modes grow until a gate stops them
(`why-hits-stop-near-two-thirds.md`), so they ring at that allowance. The gain gate was meant to stop
them, but at 1.25 it binds only above a gain of 0.42, and tightening it to 0.8 changed nothing.

The features' errors are slow, and run against the swings of the exact solve's contrasts. We think that
TV turns fast ringing into this bias, but did not isolate it. Nor did we split the error by the missing cone.

## Options

`python -m experiments.cache_designs.ringing` runs most of these. All are streamed.

| Remedy | Seed 423: hits, contrast | Eight seeds: hits, worst | Hits: chip at 128 | Tissue at 64 |
|---|---|---|---|---|
| None | 61%, 12.8% | 61.9%, 12.8% | 52% | 48% |
| Step gate of 2 | 54%, 2.3% | | 43% | 38% |
| 0.85 of the cap | 56%, 4.3% | | 51% | 47% |
| Straightness to the 8th power | 53%, 4.8% | | 37% | 22% |
| Gain gate of 0.35 | 61%, 6.3% | 61.7%, 6.3% | 52% | 44% |
| Gain gate of 0.25 | 58%, 3.6% | | 49% | 35% |
| Ceiling of 0.3 that is not higher early on | 41%, 2.6% | | 32% | 34% |
| Ceiling of 0.16 | 0.9% | 56.1%, 2.5% | 51% | |
| Ceiling of 0.2 | 2.1% | 59.4%, 2.1% | 52% | |
| **Ceiling of 0.22** | 61%, 2.2% | 61.4%, 4.1% | 53% | |
| Ceiling of 0.26 | 2.9% | 62.3%, 6.2% | 53% | |

## Decision

A ceiling on residual times gain, as a share of the cap. Ringing has a high gain and the solve's own
motion a low one, so it stops the first and spares the second. Unlike a tighter gain gate, it doesn't
shrink with the step, so it leaves settled solves alone.

On 20 fresh seeds at 256 pixels the worst was 5.9% streamed and 5.7% stacked, and on 30 at 128 pixels
3.9% and 5.7%. Seed 429 gives 6.8% stacked, and seed 2223 gives 7.0% with the latest answers.
A chip of 512²×128 keeps its 63% hits, and ordinary scans of
128 pixels lose up to a point. Small, steep scans pay: this one falls from 58% to 53% at 128 pixels, and
from 54% to 37% at 64.

Users' checked FISTA has no ceiling. Its gain gate of 0.35 gave at most 6.9% on the two worst seeds.

## Noisy faint plates

Many seeds of other kinds then showed a second fault. A chip of 5% contrast in a plate, at 1,000 photons
and 128 pixels, reached 14.7%. Over six seeds, streamed:

| Change | Hits | Worst contrast |
|---|---|---|
| None | 24% | 12.3% |
| No hits | 0% | 16.7% |
| At least 8 bits for a miss | 24% | 9.5% |
| Wide state | 25% | 5.2% |
| Wide state and half the cap | 5% | 1.0% |

Here it is the narrow state. Its dual is rounded in proportion to TV's strength, which grows with the
noise. There was one limit on that strength and another on faintness, and this scan was just inside both.
The contrast that a narrow state needs now grows with the strength.

Plates of 7% contrast still reached 8.7% when wide, since noise raises their measured contrast. So a share
`s` of the cap under a half now counts as `2s²`. With both changes, 110 runs on eleven such plates gave at
most 7.5%. The plates whose share is lowered lose up to 28 points of hits. We chose both changes on
these plates, with no time to try other powers.

## Wrong guesses

- That early planning, rounding or the narrow state caused the first fault. The first two only reshuffle it.
- That a step gate of 4 could win back the ceiling's cost for nothing. It gained 2 to 3 points, but raised
  the root-mean-square error of features in a faint plate from 1.4% to 1.8%.
- That the ceiling should fall where steps are longer than the cap, as the allowance does. That cost short
  solves and faint plates hits, and gained no accuracy.

## What is left

- **Plain least squares** on a chip of 256 pixels gave 8.9% on one seed of 38, and at most 6.2% on the rest.
  The ceiling doesn't reach it, and neither more bits nor a wide state help much. 0.6 of the cap in place of 0.75
  gives 5.1%, but takes its hits from 50% to 39%, and tissue's from 60% to 54%. We kept 0.75.
- Plates of 10% contrast at 1,000 photons pass for ordinary, and reach 7.5%.
