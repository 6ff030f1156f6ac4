---
summary: Faint features in a light part beside a dense one changed by up to 373%, so the views are searched for a level, light shade
status: fixed
release: 0.4.0
---
# A light part beside a dense one

**Found by** an independent test, run by a model, with its own projector. A block of 1 to 20% of the density touched a dense one, and held features of 0.3% or more of its own density.
Six of 20 solves changed one by over 10%: 77% under default settings, and 373% under `--tv-weight 3`.

## The cause

Hits leave an error of about 3e-5 of the *dense* part's density everywhere, and streamed rounding a quarter of that. Each alone broke the limit.
The survey missed the light part in two ways. A shade under 2% of the densest passed for the beam's drift. A deeper one lowered the limit in proportion, while the error falls only with about its square root:

| Limit for hits, over the densest shade | 0.2 | 0.03 | 0.01 | 0.003 | 0.001 |
|---|---|---|---|---|---|
| Hits | 55% | 50% | 43% | 33% | 19% |
| Root mean square change of contrast, in millionths of the dense part's density | 36 | 16 | 10 | 3 | 1 |

## The fix

`lamino/solver/light_parts.py` looks for patches of 12 by 12 blocks whose shade is level, and above the air's by twice as much as any air is below it.
It gives the lightest such shade over the deepest. That is under 0.09 for 34 of 36 such scans, and over 0.11 for all 249 scans of 23 other families.
It sets a ceiling on the limits for hits and rounding, and keeps the state wide.

| Option | Result |
|---|---|
| The existing `faintest_around` | It is under 0.002 for ordinary bodies too |
| Level if the deepest tile is under twice the lightest | Found 29 of 36, since noise makes a light patch uneven |
| The same, also with tiles twice as large | No more |
| **Level if the deepest tile is near the mean, beyond what air shows by chance** | 34 of 36 |

On those 36 scans, stacked and streamed, the worst change is now 7.0%, and the 34 keep 16 to 47% of hits. The independent test then found at most 5.7% on 59 fresh scans of all its families.

## What is left

- A part under about a tenth of one pixel's noise is not found.
- Nor is a pocket in a dense frame: the independent test then had 4 of 12 over the limit, by up to 19% under default settings.
- The light half of a wide plate had 4 of 8 over, by up to 22%, and 50% under `--tv-weight 3`. Three of the four were not found; with no air in view, the lightest shade may pass for air.
  The fourth was found, and its ceiling was too high. The iterate may show both kinds, which was not tried for lack of time.
- A steady slope of 1% in the beam beside a lopsided sample passes for a light part, as does a phase filter whose length is a tenth of the detector. That costs hits only.

**Tests:** `test_a_light_part_beside_a_dense_one_keeps_its_faint_features`, and `tests/lamino/test_shades.py`.
