---
summary: Gates that close when the solver's steps wobble
status: stands
release: 0.1.0
replaced: In `recon`, by [one-rule](one-rule.md)
---

# Keeping a solve on course

`ringing-at-the-cap.md` adds a ceiling to these gates.

## The problem

Gates set by the solver's step have a cliff. Stale results make FISTA oscillate, oscillation
lengthens the step, and a longer step opens the gates. With blends of two, loosening the gain gate
from 0.6 to 1 took a chip from 0.4% drift to 3.7%. The safe side of the cliff, 0.1, gave 46% hits.

## Options

Chip, 96 pixels, default weighting, step gate 6, in a throwaway prototype:

| Measure of the step | Gain gate | Hits | Drift |
|---|---|---|---|
| The last change | 0.6 | 61% | 0.4% |
| Its running minimum | 1 | 68% | 3.6% |
| Net movement over six iterations | 1 | 60% | 0.2% |
| The same | 2 | 73% | 6.5% |
| The same, with the residual capped at 1% of the input | 2 | 58% | 0.5% |
| **The same, times the square of its share of the last change** | 2 | 59% | 0.15% |

The running minimum was our first idea. It fails because oscillation need not lengthen the step:
stopping it from shrinking is enough.

Audits alone cannot see this failure. Every hit is as accurate as the gates asked; they asked too
little. So audits do the narrower job of catching an operator that differs from its history.

## Decision

Straightness, as a fading mean of each location's direction so that it needs no history, and a cap.
The cap is there because drift turned out to be about 0.6 times the largest residual allowed at the
end. Without a tight one, plain least squares drifted more as scans grew: 0.3%, 0.55% and 0.73% at
96, 256 and 512 pixels. A constant cap cost 7 points of hits, so it is `T/t` times higher at
iteration `t` of `T`. A caller who doesn't give `T` gets the constant one.

With a tolerance of 1000, the same gates drift 91% without the loop and 0.19% with it
(`python -m benchmarks.reuse.study`).

## The limit that binds

Not the 1%, but the contrast of faint features. Gates of 4 and 1.5 gave about 5 more points of hits
at 0.2% drift, yet changed one feature of a wide sample by 11%. The exact solve had itself smoothed
such features to a third of their true contrast or less, so a tiny error is a large share. We
tightened to 3 and 1.25. Blends disturbed features more than single entries at equal drift, and lose
few hits under half the cap, so they get that.

Where the exact solve leaves a feature under a quarter of its true contrast, our benchmarks measure
the change against that quarter. No approximate solve can keep 10% of nothing.
